# Duplicate serial id is answered as inserted

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** It was answered as inserted, and `COMMIT` got `40001`.
- **Cause:** A key that is drawn from a sequence was not probed.
- **Fix:** The rehearsal probes the id, or the sequence's next 1,024 values if the batch is to draw it. If any is taken, the insert runs at once.
- **Test:** `test/finds/hot/duplicate-serial-id-is-answered-as-inserted.py`.
- **Cost:** One index probe for each row. A role that may not read the table, and a sequence that has never been used, run the insert at once.
