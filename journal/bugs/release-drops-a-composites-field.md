# `release` dropped a field of a composite type

- **Found by** an outside test, run by a model.
- **How it showed.** A table that stayed had a column of a composite type, one of whose fields was a row of a table that left. The command succeeded, and that field's values were gone.
- **Cause.** `DROP TABLE ... CASCADE` drops such a field, and the comparison before and after looked only at the tables' own columns.
- **Fix.** It also covers every composite inside those columns, so the command is refused.
- **Also,** found by reading: a table that a direct client had made in the leaving store was taken for a placeholder. One with rows is now refused.
- **Test.** `test/finds/teams/team-takes-its-store.py`.
