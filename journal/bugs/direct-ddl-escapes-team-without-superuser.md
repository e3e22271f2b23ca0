# Direct DDL escapes a team's guard without a superuser

- **Found by:** A reading of [an earlier fix](K31.md), and then a script.
- **Showed as:** A table's owner, who is not in its group's role, changes it on a direct connection.
- **Cause:** Only an event trigger sees a direct client's DDL, and only a superuser can make one.
- **Fix:** None is possible. A second reader agreed.
- **Test:** `test/finds/access/direct-ddl-escapes-team-without-superuser.py`, which is expected to fail
