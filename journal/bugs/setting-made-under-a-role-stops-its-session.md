# A setting made under a role stopped its session

- **Found by** an outside test, run by a model.
- **How it showed.** After `SET ROLE` and a setting that only that role may make, every statement got `42501`.
- **Cause.** A pooled connection is given the session's settings as the login.
- **Fix.** If that is refused, and a store has accepted the values from this session, cleave's superuser sets them. Start-up options and extensions' settings are never set so.
- **Cost.** About a millisecond for each later reset of such a connection. It takes cleave's user to be a superuser.
- **Test.** `access/setting-made-under-a-role-stops-its-session.py`.
