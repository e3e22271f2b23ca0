# `currval` of a moved table needed the first store

- **Found by:** an outside test, run by a model.
- **Showed as:** with that store down, it waited 10 s and got `40001`.
- **Cause:** the router asked it for the sequence and the right to it.
- **Fix:** while it is down, the statement's plan names the sequence, and any store answers for the right. A computed name still needs the first.
- **Cost:** none.
- **Test:** `test/finds/record/currval-of-a-moved-table-needs-the-first-store.py`.
