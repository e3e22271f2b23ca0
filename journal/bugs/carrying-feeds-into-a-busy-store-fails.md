# Carrying feeds into a busy store failed

- **Found by:** an outside test that kept a record, run by a model.
- **Showed as:** `XX000`, a buffer that is not owned.
- **Cause:** the slot was made inside a scan of a table, and decoding runs subtransactions.
- **Fix:** no statement that makes or moves a slot scans a table.
- **Test:** `test/finds/record/carrying-feeds-into-a-busy-store-fails.py`.
