# A join saw half of a transaction whose table had been renamed

- **Found by:** An outside test of the core, run by a model.
- **Showed as:** A schema, or a partitioned table, was renamed while a transaction that had written it was open. A join then missed that half.
- **Cause:** Marks and a participant's mask go by name, and those renames wait for no writer. Readers asked for the new name.
- **Fix:** A commit adds the names that the router's latest catalog has for its tables, or all tables while that is being loaded. If a name changes
  between that and the decision, it gets `40001`.
- **What is left:** A rename that begins its commit after a participant's last check, and ends it and is used by a reader before that participant's
  `COMMIT PREPARED`. It takes a slow decider and then a paused router. Having the rename lock its tables would close that, at the price of waits and
  deadlocks that PostgreSQL does not have.
- **Test:** `test/finds/stores/join-sees-half-after-table-gets-another-name.py`
- **Cost:** None outside a schema change.
