# A join with a temporary view saw half a transfer

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** 58 of 1,591 totals were not 0.
- **Cause.** A relation that the catalog lacks was read live, outside the cut.
- **Fix.** Each run asks the first store whether such a name is a temporary view over anything but temporary tables, and is refused if so. The plan cannot hold the answer, since sessions share it.
- **Test.** `test/finds/sql/join-with-temporary-view-sees-half-a-transfer.py`; `TestRandomForms`.
- **Cost.** One more round trip for a join with a temporary table.
