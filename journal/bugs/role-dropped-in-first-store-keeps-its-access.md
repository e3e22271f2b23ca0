# A role that was dropped directly kept its access

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** It went on logging in to a team's store, and writing there.
- **Cause:** A role that the first store lacks may be a team's own, so none was ever removed.
- **Fix:** Each store notes which roles it has shared with the first. One of those that has gone there is dropped, or loses `LOGIN` and its name if something depends on it. A role that was dropped before format 9 is not known.
- **Test:** `access/role-dropped-in-first-store-keeps-its-access.py`.
- **Cost:** One more query of each store, every 5 s.
