# Check passes a published truncate

- **Found by:** An outside test of clients and feeds, run by a model.
- **How it showed:** `check` passed a recorded `TRUNCATE` that is refused after the flip.
- **Cause:** [A fix](truncate-across-stores-stops-the-subscriber.md) had added that refusal.
- **Fix:** `check` asks the parent's store.
- **Test:** `clients/check-passes-a-published-truncate.py`
- **Cost:** None.
