# Stale write wins after hot row mutex

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A total that was worked out from an older read overwrote a confirmed one, with no error.
- **Cause:** A ticket was passed only by a rival that itself wrote a table which the ticket had read. What the rival had seen did not count.
- **Fix:** A transaction now defers only while it is blind: any statement that uses a table first runs all that is pending. See [the
  design](../blind-deferral.md).
- **Test:** `test/finds/hot/stale-write-wins-after-hot-row-mutex.py`.
- **Cost:** A checkout that reads or really writes a table after its update now holds the row.
