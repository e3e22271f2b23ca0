# A write was held to its target's SELECT rights

- **Found by** an outside test of access, run by a model.
- **How it showed.** An `UPDATE` or `DELETE` that read another store, and no column of its target, got 42501.
- **Cause.** Under `READ COMMITTED` the target is fetched, which brings in the `SELECT` privilege and policies.
- **Fix.** Such a write is refused if the role cannot read the target, or row security with policies for single commands binds it. Under `REPEATABLE READ` it works, as the target is neither fetched nor estimated. Leaving the target unfetched under `READ COMMITTED` would take new rows by the other store's old ones.
- **Test.** `test/finds/access/cross-store-write-needs-select-on-target.py`; `TestRandomForms`.
- **Cost.** Those writes need `REPEATABLE READ`.
