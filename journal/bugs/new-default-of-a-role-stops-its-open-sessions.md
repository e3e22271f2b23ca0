# A role's new default stopped its open sessions

- **Found by** an outside test, run by a model.
- **How it showed.** After `ALTER ROLE ... SET session_replication_role`, they got `42501` for every statement.
- **Cause.** The old default becomes a setting of the session's, which a pooled connection was given as the login.
- **Fix.** Once a login has been accepted, its settings are restored [as those made under a role](setting-made-under-a-role-stops-its-session.md) are.
- **Cost.** None.
- **Test.** `access/new-default-of-a-role-stops-its-open-sessions.py`.
