# Nobody could log in where pg_roles was private

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** After `REVOKE SELECT ON pg_roles FROM PUBLIC`, each login through a router failed.
- **Cause:** cleave read that view with the client's rights.
- **Fix:** It uses `to_regrole`. cleave's SQL still calls built-in functions with those rights, so a revoke of such as `md5` gives `42501`.
- **Test:** `access/no-login-where-pg-roles-is-private.py`.
- **Cost:** None.
