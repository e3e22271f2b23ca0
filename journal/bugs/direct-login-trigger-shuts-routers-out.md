# A direct login trigger that writes shut the routers out

- **Found by:** The project's own records (N86).
- **How it showed:** `0A000` for every new connection to the first store.
- **Cause:** The trigger would have counted pooled connections, and PostgreSQL lists a login's triggers before it fires the first.
- **Fix:** A pooled login's pass names those functions. cleave's first login trigger empties them, and its last puts them back, in the login's own transaction. The client's own login fires them, and its session takes their settings, as before. A function that is not PL/pgSQL is still refused.
- **Not chosen:** Rewriting the function for good, which dumps would show.
- **Test:** `access/direct-login-trigger-shuts-routers-out.py`. An outside test found that the first form failed a read-only login: `sql/login-trigger-shuts-a-read-only-role-out.py`.
- **Cost:** Such pooled logins take turns, and each commits a write.
