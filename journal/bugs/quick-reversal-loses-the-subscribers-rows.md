# A subscriber skipped the changes of tables that had left its publication

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** rows were missing with no error, if a subscription was made after the next flip, or refreshed while it was behind.
- **Cause:** a subscriber lists its tables from the present catalog, and skips the changes of any other.
- **Fix:** a flip waits until each slot of the last one has a reader. The advised line fails for a table that a refresh has taken away, and copies it afresh once it is empty.
- **Later:** a router adds the departed tables to the query by which a subscriber lists its tables, until that one has confirmed their changes. So its refresh skips none. A reader that goes past the routers is left to the advised line.
- **Test:** `test/finds/clients/quick-reversal-loses-the-subscribers-rows.py` and `refresh-of-a-lagging-subscription-loses-rows.py`.
- **Not chosen:** to keep the tables listed under `WHERE (false)`. No filter stops a `TRUNCATE`, so emptying the old copy would empty the subscriber.
- **Cost:** a refresh that came after the subscriber had caught up is taken for a loss too.
