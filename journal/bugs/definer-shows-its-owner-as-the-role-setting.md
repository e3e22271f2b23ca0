# A definer's function across stores shows its owner as the setting `role`

- **Found by:** Asking what tells `SET LOCAL ROLE` from `SECURITY DEFINER`.
- **Showed as:** An audit trigger logged its owner in place of its caller. A policy on `current_setting('role')` showed rows that one PostgreSQL hides.
- **Cause:** `SET ROLE` also changes the settings `role` and `is_superuser`, and `SECURITY DEFINER` does not.
- **Fix:** Such a function is refused if it reaches a read of either, or of a computed name. A policy, view or default that reads any setting counts, once one in the database names those.
- **Test:** `test/finds/sql/definer-shows-its-owner-as-the-role-setting.py`
