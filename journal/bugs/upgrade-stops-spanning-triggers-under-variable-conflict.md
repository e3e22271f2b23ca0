# An upgrade stops spanning triggers under `variable_conflict`

- **Found by:** An outside test of the operator's tools, run by a model.
- **Showed as:** In a database with `plpgsql.variable_conflict = use_column`, each write whose trigger spans stores got `0A000` from the upgrade on, through routers of both formats.
- **Cause:** The new `cleave.require_exact_text` refuses that setting whatever the code is, and the upgrade does not look for it.
- **Fix:** A copy is always compiled under `#variable_conflict error`. Under another setting, only a conflict is refused, or a query with no table that has both columns and variables.
- **Test:** `test/finds/operator/upgrade-stops-spanning-triggers-under-variable-conflict.py`.
