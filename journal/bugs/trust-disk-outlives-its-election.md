# `--trust-disk` outlived its election

- **Found by** an outside test of the stores, run by a model.
- **How it showed.** The old node led without 100 acknowledged rows.
- **Cause.** The flag was never cleared.
- **Fix.** It lapses when the node first works with a majority.
- **Test.** `test/finds/stores/trust-disk-outlives-its-election.py`, which fails at 4c74281.
- **Cost.** None.
