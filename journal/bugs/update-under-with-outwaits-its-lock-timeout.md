# An update whose rows a WITH, a function or a trigger picks outwaited its lock_timeout (N25)

- **Found by:** The project's own records.
- **How it showed:** It waited 1 s for an open order and succeeded, and the order got `40001`. PostgreSQL gives it `55P03`.
- **Cause:** Only its store can tell which rows it wants, and there the order holds no lock.
- **Fix:** While such a statement runs, the queue really locks the rows of the open tickets. The store then raises the error, where a handler can catch it.
- **What failed:** The first such lock was not reported as a look at the row is. The next batch took it for a rival's, and failed the order.
- **Cost:** The error comes after up to twice the timeout, and at least 0.1 s. Those rows' batches wait for the statement, for at most twice its timeout.
- **Test:** `test/finds/hot/update-under-with-outwaits-its-lock-timeout.py` and `stored-code-outwaits-its-lock-timeout.py`.
