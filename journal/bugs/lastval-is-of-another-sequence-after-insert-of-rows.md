# Lastval is of another sequence after insert of rows

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** `lastval()` was another sequence's, and two calls in a row had each other's values.
- **Cause:** For several rows PostgreSQL evaluates each list as written, and the rehearsal went by the table's columns.
- **Fix:** Such an insert is deferred only if its rows draw one id each, or only by defaults.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/lastval-is-of-another-sequence-after-insert-of-rows.py`.
