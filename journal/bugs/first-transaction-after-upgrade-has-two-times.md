# First transaction after upgrade has two times

- **Found by:** An outside test of upgrades, run by a model.
- **How it showed:** An order's default and its invoice's trigger stored times a second apart.
- **Cause:** The router asked twice whether to write a default into the `INSERT` or to tell the store the time. While it knew of no owner it chose the first, and after its wait for one the second, so it did neither. A failover could do the same.
- **Fix:** It decides once.
- **What failed:** It looked like [a statement that runs again](statement-that-runs-again-gets-a-second-now.md), and that fix left it as it was.
- **Test:** `operator/first-transaction-after-upgrade-has-two-times.py`.
- **Cost:** None.
