# A migration ended the session of a deferred trigger

- **Found by:** The project's own records (N87).
- **How it showed:** `57P02` after the commit, if a migration had given a pending trigger a `SET`.
- **Cause:** The router found out only as it closed the connection.
- **Fix:** It asks right after the commit, plans the statement again, and reads its settings back.
- **Left:** New code with dynamic SQL, a computed name or a temporary table, or settings changed in another store too. After the commit their names and order cannot be had. `migration-gives-a-deferred-trigger-dynamic-sql.py` is expected to fail.
- **Test:** `sql/migration-ends-the-session-of-a-deferred-trigger.py`.
- **Cost:** One more round trip for an overtaken transaction.
