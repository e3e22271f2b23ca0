# A join saw half of a transaction that a migration had overtaken

- **Found by:** An outside test of the core, run by a model.
- **Showed as:** A schema, or a partitioned table, was renamed while a transaction that had written it was open. Or a write waited for
  `CREATE TRIGGER`, and then fired it. A join missed that half.
- **Cause:** Marks and a participant's mask have the names of the tables in its plans. Readers asked for others.
- **Fix:** A participant counts as having written all tables if its store's catalog has changed since its first plan. For ten seconds after DDL a commit
  across stores asks the store that, and otherwise goes by its lease. If a name changes between then and the decision, it gets `40001`.
- **What it left:** [A rename inside the decider's commit](rename-inside-a-commit-hides-its-half.md), since fixed.
- **Test:** `test/finds/stores/join-sees-half-after-table-gets-another-name.py`
- **Cost:** That query, and marks on whole stores for ten seconds after a transaction that spans a schema change.
- **The same cause:** that test's scripts `orphan-after-parent-gets-another-name` and `join-sees-half-of-write-that-waited-for-migration`.
