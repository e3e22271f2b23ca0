# Without a superuser, some DDL escapes a group's role

- **Found by** a reading of the manual against its promises, by a model.
- **How it showed.** Until cleave's user is a superuser, a `DO` block could change another team's table, and a router took a publication `FOR ALL TABLES`.
- **Cause.** Event triggers make both checks, and only a superuser may create those.
- **Fix.** In part. The router refuses that publication itself, and checks the teams after a function whose text has DDL. Dynamic SQL and direct clients still escape.
- **Test.** `TestAdoptingNeedsNoSuperuser`. `test/finds/operator/dynamic-ddl-escapes-team-without-superuser.py` shows what is left, and is expected to fail.
- **Cost.** None.
- **What failed.** The check goes by locks. After any dynamic SQL it would also refuse `TRUNCATE` and `LOCK`, which are allowed. Nothing but an event trigger sees a direct client's DDL before it commits.
