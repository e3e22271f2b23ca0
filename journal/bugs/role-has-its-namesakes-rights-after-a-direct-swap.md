# A role had its namesake's rights after a direct swap

- **Found by:** A reading of [an earlier fix](roles-that-swap-names-keep-each-others-rights.md), and then a script.
- **Showed as:** For up to 5 s, `SET ROLE` took the other role's rights in the other stores. A session that had taken a role before the swap became the other one for good, at its next new connection.
- **Cause:** No event trigger fires for roles, and a connection takes a role by name.
- **Fix:** [Ask the first store, and hold each connection to the OID](../untrusted-input.md#roles-that-change-names). Until a store has followed, the answer is `40001`.
- **Cost:** One query to the first store for each statement that takes a role, which also waits for that store's failover. One more query in the pipeline that gives a connection a session's role.
- **Test:** `access/role-has-its-namesakes-rights-after-a-direct-swap.py`, and `access/session-keeps-its-role-after-a-direct-swap.py`, which forces the race.
