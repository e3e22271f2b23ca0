# A join that is being planned deadlocks with a migration

- **Found by** a test of shared joins beside a series of migrations, by a model that had not written them.
- **How it showed.** Three of 18 `ALTER TABLE` of one table each got `40P01`, and in other runs the joins did. It always happened if a transaction had read the table before the migration came.
- **Cause.** To learn its parameters' types, a join is described in one store, which locks its placeholders there. So does printing a view. It kept those locks beside the owners', and a migration takes the same ones in the stores' order.
- **Fix.** Such questions are asked under a savepoint that is rolled back. One that would wait goes to the tables' other owners, since the migration cannot have a lock where the transaction has it.
- **Tests.** `test/finds/sql/join-deadlocks-with-a-migration.py` and `join-in-a-transaction-deadlocks-with-a-migration.py`.
- **Cost.** Four small statements for each plan.
