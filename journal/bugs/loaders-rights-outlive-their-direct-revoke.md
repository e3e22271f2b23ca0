# A loader's rights outlived their direct revoke

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A role went on setting `session_replication_role` beside a moved table, and stored an orphan.
- **Cause:** The copy of the first store's roles took back no privilege on a parameter or the database, and only some settings.
- **Fix:** It takes back those on parameters, `CONNECT`, and the settings that give a role or switch checks off.
- **Test:** `access/loaders-rights-outlive-their-direct-revoke.py`.
- **Cost:** None.
