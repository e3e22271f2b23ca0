# `RESET` barred `SET TRANSACTION`

- **Found by** an outside test of clients, run by a model.
- **How it showed.** A false `25001`.
- **Cause.** The start-up value was put back by `set_config`, which takes a snapshot.
- **Fix.** It is put back by `SET`, unless it is not ASCII, or is a list that `SET` would respell.
- **Test.** `test/finds/sql/reset-bars-set-transaction.py`.
- **Cost.** None.
- **Later.** [`RESET ALL` and such lists](reset-all-still-bars-set-transaction.md).
