# A view under row security was restored empty

- **Found by:** An outside test, by a model.
- **How it showed:** No warning, no error and no rows.
- **Cause:** It was refreshed in the restorer's session, and the policy went by the owner's settings or `session_user`.
- **Fix:** Each view is refreshed with its owner's login and settings. One that had rows and gets none is named. Probing with `row_security = off` was not chosen: a function that catches errors would then give other rows.
- **Test:** `backup/restored-view-under-row-security-is-empty.py`.
