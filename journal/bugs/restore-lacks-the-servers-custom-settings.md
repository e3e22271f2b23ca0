# A restore lacked the server's custom settings

- **Found by:** An outside test, by a model.
- **How it showed:** A materialized view that read one was restored empty.
- **Cause:** `pg_settings` does not list a setting that no module defines.
- **Fix:** Their names are taken from the server's files, its command line and the definitions, and their values from the backup's session. Only a superuser is shown the first two.
- **Also:** `ALTER ROLE ... SET` makes a custom setting known to the restorer's own session, so `current_setting(name, true)` was no longer null there. Those statements now follow the views.
- **Test:** `backup/restore-lacks-the-servers-custom-settings.py`.
