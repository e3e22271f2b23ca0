# A deferred trigger turned synchronous_commit off

- **Found by:** An outside test of stores, run by a model.
- **Showed as:** A failover left half of a cross-store transaction.
- **Cause:** The trigger ran inside `COMMIT` or `PREPARE`, after the setting had been forced.
- **Fix:** A deferred trigger that may change settings is fired before that. See [the commit as a step](../commit-step.md).
- **Test:** `test/finds/stores/deferred-trigger-halves-a-transaction.py`
- **Cost:** A round trip for such transactions. That trigger's own statements can no longer defer a constraint.
