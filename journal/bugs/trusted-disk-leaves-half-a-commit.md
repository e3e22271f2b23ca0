# A trusted disk leaves half a commit

- **Found by:** A reading of the project's records, by a model.
- **Showed as:** After two of three disks were lost, and `--trust-disk`, one store had its half of a transaction and the other none. `status` said that all was well.
- **Cause:** The third disk never had it.
- **Fix:** None for the half: see [why](../losses.md#a-majority-of-disks). The node now keeps a file, and `status` reports a problem until an operator deletes it.
- **Cost:** None.
- **Test:** `stores/trusted-disk-leaves-half-a-commit.py` is expected to fail for the half, and errs if `status` is silent. `stores/trust-disk-outlives-its-election.py` has a store that grows, and is not reported.
