# LIMIT beside FOR UPDATE saw half a transaction

- **Found by** an outside test of the fixes, run by a model.
- **How it showed.** A worker took a job that was first neither before nor after a swap of priorities.
- **Cause.** Since [K68](K68.md) only the top rows are fetched. The statement saw one of them demoted, and not the promoted row beyond them.
- **Fix.** It fails with 40001 if a fetched row that still matches has another value in a column of the order.
- **Test.** `test/finds/sql/limit-for-update-sees-half-a-transaction.py`.
- **Cost.** That 40001.
