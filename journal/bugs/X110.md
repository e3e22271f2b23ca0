# The alert for long stalls missed single ones

- **Found by:** A reading of the documents against each other, by a model.
- **How it showed:** The runbook says that `CleaveLongStall` means a stall of over a second. One such stall among short ones did not fire it, and nor did a mover's first.
- **Cause:** The rule averaged all attempts of five minutes, with `increase()`, which ignores a series' first value.
- **Fix:** It counts the attempts above the bucket of 1.024 s, and takes a missing series for zero.
- **Test:** "one long stall counts" in `packaging/alerts_test.yaml`.
- **Cost:** None.
