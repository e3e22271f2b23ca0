# Without a superuser, some DDL escapes a group's role

- **Found by** a reading of the manual against its promises, by a model.
- **How it showed.** Until cleave's user is a superuser, a `DO` block could change another team's table, and a router took a publication `FOR ALL TABLES`.
- **Cause.** Event triggers make both checks, and only a superuser may create those.
- **Fix.** The router refuses that publication itself, and checks the teams after a function whose text has DDL. Around dynamic SQL it compares a digest of each such group's schema, since locks alone would also refuse `TRUNCATE` and `LOCK`.
- **Test.** `TestAdoptingNeedsNoSuperuser`. `test/finds/operator/dynamic-ddl-escapes-team-without-superuser.py`.
- **Cost.** Two more queries for a statement with dynamic SQL, once there is a group and until cleave's user is a superuser.
- **Left.** A direct client, and dynamic SQL that a procedure commits. Only an event trigger sees DDL before such a commit, and PostgreSQL lets only a superuser create one.
