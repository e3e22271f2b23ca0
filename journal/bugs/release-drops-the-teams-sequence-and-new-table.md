# A release dropped a team's sequence and new table

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** Numbers were given twice.
- **Cause.** What a direct client had made was in no group, and passed for a placeholder.
- **Fix.** `release` refuses a table or sequence that the first store lacks.
- **Test.** `test/finds/teams/release-drops-the-teams-sequence-and-new-table.py`.
