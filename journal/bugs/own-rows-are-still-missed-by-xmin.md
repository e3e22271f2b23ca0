# xmin did not match an id that an earlier statement had read (open where no statement compares them)

- **Found by:** An outside test of the fixes, run by a model.
- **How it showed:** In a moved table, `xmin` differs from the transaction's id that a client has read or a default has stored, so a sweep of all other rows deleted its own.
- **Cause:** The id is the first store's, and `xmin` the owner's. [The refusal](own-rows-xmin-is-not-the-transactions-id.md) saw one statement.
- **Fix:** It now covers a test of `xmin` or `xmax` for equality with a column of type `xid8`, or one that a default or a trigger fills with the id. Once a transaction has
  selected its id, a statement that names `xmin` and has that number in its text or parameters is refused too.
- **Cost:** A query in the first store for each statement with `xmin` after such a `SELECT`. It is refused by chance if another of its numbers is the id.
- **What is left:** A client that compares the two itself, an id from `RETURNING` or from another transaction, and one that the client has stored in a plain column. No store can be given
  another's ids, and a router cannot see that comparison. `cleave check` blocks a flip if it has seen `xmin` in the traffic.
- **What failed:** Refusing `xmin` wherever the id has been asked for [broke optimistic locking](xmin-version-is-refused-beside-audit-trigger.md) beside an audit trigger.
- **Test:** `test/finds/sql/own-rows-are-still-missed-by-xmin.py` and `xmin-meets-the-id-in-other-ways.py`. `xmin-is-not-the-id-that-a-client-has-read.py` is expected to fail.
