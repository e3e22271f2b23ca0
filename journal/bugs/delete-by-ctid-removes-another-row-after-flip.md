# A delete by ctid removed another row

- **Found by** a later outside test of drivers, run by a model.
- **How it showed.** The table flipped between the read and the delete.
- **Cause.** A flip waits for no reader.
- **Fix.** A transaction that names `ctid` enters the group as a writer does.
- **Test.** `test/finds/clients/delete-by-ctid-removes-another-row-after-flip.py`.
- **Cost.** A flip waits for such a transaction, or fails it with 40001.
