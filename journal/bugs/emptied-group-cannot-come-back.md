# A group whose tables were dropped could not come back

- **Found by:** an outside test of the operator's tools, run by a model, by reading.
- **How it showed:** `cleave move` refused it, and the SQL that removes cleave refused while it was elsewhere. Its check also listed `pg_catalog.cleave_nextval` and `cleave_setval` as the application's dynamic SQL.
- **Cause:** The refusal of an empty group had no exception. `check` knew cleave's functions only by their schema.
- **Fix:** An empty group may move to the first store. `check` leaves those helpers out.
- **Test:** `test/finds/moves/emptied-group-cannot-come-back.py`.
- **Cost:** None.
