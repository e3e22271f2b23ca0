# A follower's warm-up sent the first store's type OIDs

- **Found by:** An outside test, run by a model, in a log.
- **How it showed:** "cache lookup failed for type" in the follower's log. No client saw it.
- **Cause:** The warm-up borrows connections outside a transaction, and so gave them no map of OIDs.
- **Fix:** It gives them one.
- **Test:** None: its answer is thrown away.
- **Cost:** None.
