# A slow SET is logged with its value

- **Found by:** An outside test, by a model, which sent 40 spellings of values to a router with `log_slow`.
- **How it showed:** The log had `SET app.name = alice`.
- **Cause:** Only constants were hidden, and `SET` takes a bare word too.
- **Fix:** All that follows its `=` or `TO` is hidden.
- **Test:** `TestASlowSetIsLoggedWithoutItsValue`.
