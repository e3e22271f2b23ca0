# Ids showed out of order after a lock that no text of a router's statement showed

- **Found by:** A test of [the watch for outsiders](../outsiders.md).
- **How it showed:** A rival locks a hot row by `EXECUTE '... FOR ' || 'UPDATE'`, in a table that a key refers to, and commits a later id ahead of an open checkout.
- **Cause:** A router reports the locks of dynamic SQL only if one of its texts looks like a lock.
- **Fix:** In a store with a marked table, any dynamic SQL makes its transaction an outsider. The store counts its inserts, and it leaves a note if it also writes another store.
  Reporting every table that it has locked rows of would have failed all open orders for each cart with such a trigger.
- **Test:** `test/finds/hot/ids-out-of-order-after-dynamic-lock-in-another-store.py`, and a case of `ids-out-of-order-after-direct-lock-of-a-parent.py`.
