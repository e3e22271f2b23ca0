# A restored view sees another owner's setting

- **Found by:** A review of the refresh of views as their owners, by a model.
- **How it showed:** A materialized view that goes by the absence of a custom setting was restored with other rows.
- **Cause:** Once a session has set one, it is empty and never unknown. `\connect` could fail, since the script resets passwords.
- **Fix:** In part: the views that bring the fewest new settings are refreshed first. One that reads such a view, or whose owner has other custom settings, is still open.
- **Test:** `backup/restored-view-sees-another-owners-setting.py`.
