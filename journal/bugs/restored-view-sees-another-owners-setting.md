# A restored view sees another owner's setting

- **Found by:** A review of the refresh of views as their owners, by a model.
- **How it showed:** A materialized view that goes by the absence of a custom setting was restored with other rows.
- **Cause:** Once a session has set one, it is empty and never unknown. `\connect` could fail, since the script resets passwords.
- **Fix:** The views that bring the fewest new settings are refreshed first. A later one is left unfilled, and named in the script's last error, if it or any view, function or policy spells a setting that only another's owner has.
- **Test:** `backup/restored-view-sees-another-owners-setting.py`.
