# A lone write with a row limit saw commits out of order

- **Found by:** An outside test of d156896f.
- **Showed as:** It found one cross-store commit without an earlier one. JDBC's `executeUpdate` always sends a limit, and a `Flush` before the `Sync` did the same.
- **Cause:** The check ran only for a bare portal whose very next message was the `Sync`.
- **Fix:** Every statement has [one verdict](../order-of-commits.md#one-verdict). Any write that begins an implicit transaction is checked, in whichever portal.
- **Cost:** Those writes now pay what the others did: two listings, or a cut.
- **Test:** `test/finds/core/lone-write-with-a-row-limit-sees-commits-out-of-order.py`
