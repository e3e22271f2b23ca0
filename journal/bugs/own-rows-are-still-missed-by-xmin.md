# xmin does not match an id that an earlier statement has read (open)

- **Found by:** An outside test of the fixes, run by a model.
- **How it shows:** In a moved table, `xmin` differs from the transaction's id that a client has read or a default has stored, so a sweep of all other rows deletes its own.
- **Cause:** The id is the first store's, and `xmin` the owner's. [The refusal](own-rows-xmin-is-not-the-transactions-id.md) sees one statement.
- **Fix:** It now also covers `xmax` and `(row).xmin`. For the rest there is none. `cleave check` blocks a flip if it has seen `xmin` in the traffic.
- **What failed:** Refusing `xmin` wherever the id has been asked for [broke optimistic locking](xmin-version-is-refused-beside-audit-trigger.md) beside an audit trigger.
- **Test:** `test/finds/sql/own-rows-are-still-missed-by-xmin.py`, which is expected to fail.
