# Rollback to savepoint changes earlier update

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** Another random token was stored than the client had read.
- **Cause:** The update ran inside the later savepoint, and ran again after the rollback.
- **Fix:** `SAVEPOINT` first runs all that is pending, so nothing ever runs twice.
- **Test:** `test/finds/hot/rollback-to-savepoint-changes-earlier-update.py`.
- **Cost:** A savepoint after the update makes its transaction a holder.
