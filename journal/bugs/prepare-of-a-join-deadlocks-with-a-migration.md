# `PREPARE` of a join deadlocked with a migration

- **Found by** a reading of the code, by a model.
- **How it showed.** `40P01` in a transaction that the migration was waiting for.
- **Cause.** The first store checked the statement, and so waited for a placeholder that the migration had locked.
- **Fix.** It asks the tables' owners if it would have to wait, as a `Parse` does.
- **Test.** `test/finds/sql/prepare-of-a-join-deadlocks-with-a-migration.py`.
- **Cost.** None.
