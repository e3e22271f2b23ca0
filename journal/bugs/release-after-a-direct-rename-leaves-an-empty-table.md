# A release after a direct rename left an empty table

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** Routers answered from it.
- **Cause.** Placeholders were found by the leaving store's names.
- **Fix.** `release` refuses if that store lacks one of the group's names.
- **Test.** `test/finds/teams/release-after-a-direct-rename-leaves-an-empty-table.py`.
