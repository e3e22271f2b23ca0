# A lone read by key of a crossed table took two round trips

- **Found by:** A benchmark whose second run was slower than its first, because checkouts had marked its table meanwhile.
- **Showed as:** Three times the router's CPU for each read, and no shared pipelines. Every answer was right.
- **Cause:** The probed read asked for the strategy after `Optimistic`. That became `Listed` when that try was added, and what runs a plain read takes any strategy that it does not know for `Inside`.
- **Fix:** It asks for the one after the last try.
- **Test:** `TestReadByKeyNeedsNoBarrierUnlessItsRowIsBusy` checks that such a read does not end with `COMMIT`.
