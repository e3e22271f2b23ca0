# A move dropped the memberships of built-in roles

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A restrictive policy for a role that `pg_read_all_data` was in hid nothing after a flip, or in a restored backup.
- **Cause:** Memberships were copied only for the roles that cleave creates.
- **Fix:** All are copied, and revoked, but for the three that `pg_monitor` always has.
- **Test:** `access/move-drops-a-built-in-roles-memberships.py`.
- **Cost:** None.
