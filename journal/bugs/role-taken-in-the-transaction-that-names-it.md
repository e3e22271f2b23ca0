# A session took the wrong role in the transaction that gave it its name

- **Found by:** a tester.
- **Showed as:** After a swap of names and `SET ROLE` in one transaction, the session had the other role's rights. After a drop and a new role of that name, it was ended.
- **Cause:** The name was looked up in the router's list from before that transaction.
- **Fix:** After a commit that has changed the schema and the settings, the connection is asked for its roles' present names, and the list is read again.
- **Cost:** Two queries after such a commit, in a session that has taken a role.
- **Test:** `access/role-taken-in-the-transaction-that-names-it.py`
