# A function's CREATE TABLE AS missed a carried feed

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** its first rows were in no feed.
- **Cause:** the table joins the publication at the command's end.
- **Fix:** its rows are then deleted, and inserted again once it has joined.
- **Test:** `test/finds/clients/table-made-by-a-function-misses-the-feed.py`.
- **Cost:** such a table is written twice, a row at a time, and is half dead until a vacuum.
