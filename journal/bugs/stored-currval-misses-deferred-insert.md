# currval in stored code missed a deferred insert

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A function or a default that called `currval` after a deferred insert got the transaction's earlier id, and that was committed. With no earlier one it was refused.
- **Cause:** Such an insert's id is drawn on another connection. The transaction's own kept what it had drawn before.
- **Fix:** An insert is not deferred if the catalog shows stored code that may ask for its sequence's value. A `DO` block cannot be foreseen: it gets `40001` once,
  and that user's inserts then draw for themselves. After a deferred draw the participants forget their values, so dynamic SQL gets an error.
- **Test:** `test/finds/hot/stored-currval-misses-deferred-insert.py`.
- **Cost:** Such checkouts are not batched. Stored code with `lastval`, or `currval` of a computed name, has that effect on every sequence.
