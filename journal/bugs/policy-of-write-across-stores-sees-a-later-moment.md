# A policy judges a write across stores at a later moment (open)

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** A false `42501`, from a policy that compares the new row with a table that changes together with its source.
- **Cause:** As for [defaults](write-across-stores-stores-half-a-transaction.md). The policy runs inside the final statement, which cannot have the cut's snapshot.
- **Fix:** None.
- **Test:** `test/finds/sql/policy-of-write-across-stores-sees-a-later-moment.py`, which is expected to fail.
- **Cost:** None.
- **What failed:** Refusing it as defaults are was written and run. That also refused the usual policy, which looks its user up in a table.
