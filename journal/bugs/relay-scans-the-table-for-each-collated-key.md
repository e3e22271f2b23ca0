# The relay scanned the table for each collated key

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** 2,000 changed rows took over 25 s to relay.
- **Cause:** Keys were compared under the default collation, which the index did not have.
- **Fix:** The layout records the collation of the key's index.
- **Test:** `test/finds/moves/relay-scans-the-table-for-each-collated-key.py`.
