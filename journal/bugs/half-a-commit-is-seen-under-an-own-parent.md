# A client saw half of a commit under a parent that it had written

- **Found by** an outside test of commits and the barrier, run by a model.
- **How it showed.** It saw an invoice and then missed its line, after a pipeline of upserts or under a parent whose children were older than it. The same read could wait for a lock on a table that it never named.
- **Cause.** A read of the children of the transaction's own new row passed no barrier. A pipeline's joint plan kept only some fields, so an upsert looked like an insert. And nothing proves that a new row has no children.
- **Fix.** The exemption is gone, with the mark that guarded it. A pipeline's plan takes every flag and list of its statements (`Plan.Absorb`). It had also dropped the keys that are `NOT VALID`.
- **Test.** `core/half-a-commit-is-seen-after-a-batch-of-upserts.py`, `half-a-commit-is-seen-under-a-parent-that-was-missing.py` and `read-of-children-locks-a-parent-table-it-never-named.py` in `test/finds`.
- **Cost.** Such a read asks the deciders of the commits under way, and may run twice. The exemption [had saved](../general-path.md) 3.6 of 13.2 ms.
