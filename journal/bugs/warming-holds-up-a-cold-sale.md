# Warming held up the first orders of a cold sale (N63, N71)

- **Found by:** A trace of `sale/known-k56-stuck-primary-stalls-a-sale.py`, which had failed on four busy cores. There its slowest orders were mostly the first, and not those of the fault.
- **How it showed:** The first orders took 1.2-1.7 s, and spent most of that waiting for connections.
- **Cause:** A router warms connections once clients have logged in, and keeps each until it has them all. Orders that came at once found none free, and their logins competed with its own.
- **Fix:** That warming ends as soon as anybody waits for a connection. In alternate runs on four cores, the slowest order took 1.31, 1.36 and 1.24 s before, and 0.74 and 0.70 s after.
  The script then passed on four cores with 1.0-1.2 s. It had passed once before the fix too, with 1.4-1.6 s, so this is only the likely cause of its failures.
- **Cost:** Such a sale opens the rest as it needs them.
- **Test:** `TestWarmingGivesWayToWorkThatWaits`.
