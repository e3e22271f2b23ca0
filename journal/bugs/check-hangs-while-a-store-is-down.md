# Check hangs while a store is down

- **Found by:** An outside test of the fixes to moves, run by a model.
- **How it showed:** `check` and `move` never ended while the target was down.
- **Cause:** An early step waited for it with no deadline.
- **Fix:** The check first waits 15 s for both stores.
- **Test:** `operator/check-hangs-while-a-store-is-down.py`
- **Cost:** None.
