# `SERIALIZABLE` missed a table that it had read

- **Found by:** An outside test of the core, and a reading of the code, both by models.
- **Showed as:** Write skew was committed, if a table joined a group after it was read, and then flipped and came back. A transaction could also read
  one store through a temporary view and write another.
- **Cause:** The router noted the groups that were read, and only those that its plans showed.
- **Fix:** It notes the tables, and a writer gets `40001` if one has changed groups and any group has flipped since its snapshot. A second store in which unseen code has run is asked for the
  transaction's predicate locks, and any gives `0A000`.
- **Test:** `test/finds/drivers/serializable-write-skew-across-flip-and-reverse.py`
- **Cost:** A `SERIALIZABLE` writer that is open while a table that it has read is grouped, and some group flips, must run again.
