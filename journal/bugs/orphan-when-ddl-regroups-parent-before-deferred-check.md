# DDL that regrouped a parent lost its key's deferred checks

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** A transaction wrote a child under a deferred key that was `NOT VALID`, attached the parent to a table of another group, and committed an orphan.
  So it did with `INHERIT`, in a `DO` block, and for a deleted parent. A valid key gave a false `23503` at the DDL.
- **Cause:** A table that changes groups gives its keys new key triggers, under new numbers. The router took a number that had gone for a dropped key, and a new one for a key to validate.
- **Fix:** If a pending check's number goes, the router asks the first store whether the constraint has gone too, and refuses the DDL if not. Only a constraint that the transaction has written is validated.
- **Not chosen:** Carrying the checks over to the new number. A key can also become PostgreSQL's own, which has no way to take them, so a refusal was needed in any case.
- **Test:** `test/finds/core/orphan-when-ddl-regroups-parent-before-deferred-check.py`.
- **Cost:** One query, when DDL removes a key that has pending checks.
