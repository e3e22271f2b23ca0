# Capture trigger runs owners function as superuser

- **Found by:** An outside test of access control, run by a model.
- **How it showed:** The owner's function ran as a superuser.
- **Cause:** DDL that listed only temporary objects was passed over, though it had changed a lasting table. The stale capture function had no
  `search_path`, so the old column's name was read as a call.
- **Fix:** Every capture function has a `search_path`. An `ALTER` of a temporary object that has locked a captured table is followed like any other.
- **Test:** `test/finds/access/capture-trigger-runs-owners-function-as-superuser.py`.
- **Cost:** One more setting for each call of a capture function.
