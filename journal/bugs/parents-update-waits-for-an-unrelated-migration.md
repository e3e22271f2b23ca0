# A sale waits for an unrelated table's migration

- **Found by:** A trace of [the mixed day](../mixed-traffic.md).
- **Showed as:** Checkouts stood still for as long as their router took to load the catalog: 0.5 s, and seconds on a busy machine.
- **Cause:** A `BEFORE` trigger may change any key, and a statement that could reach a table's children always waited for the new catalog. So a holder of stock with a timestamp's trigger waited with the hot row locked.
- **Fix:** It waits only if a child is among the altered tables, or a key's action writes the children.
- **Cost:** None.
- **Test:** `test/finds/sale/migration-costs-other-tables.py`
