# Routers served keys in the order of their OIDs as numbers

- **Found by:** an outside test of the operator's tools, run by a model, by reading.
- **How it showed:** Not seen in a cluster. Of two keys of one round with OIDs 99,999 and 100,000, the first was served first, and PostgreSQL fires the second first.
- **Cause:** PostgreSQL goes by the triggers' names, which have the OIDs as text.
- **Fix:** `keyorder.Schedule` uses `catalog.CompareKeys`.
- **Test:** `TestKeysAreServedInTheOrderOfTheirNames`.
- **Cost:** None.
