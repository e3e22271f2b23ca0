# False check violation after mending update

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A valid update got `23514`.
- **Cause:** A check on columns that an update leaves alone was taken to hold. One that is `NOT VALID` need not, and the earlier update that mended it had not run.
- **Fix:** Such a table's checks count among what the update reads.
- **Cost:** The second update takes the row.
- **Test:** `test/finds/hot/false-check-violation-after-mending-update.py`.
