# pg_cursors listed the router's own portal

- **Found by** an outside test of SQL and sessions, run by a model.
- **How it showed.** Eight of Django's tests failed.
- **Cause.** A simple query went to the store by the extended protocol, whose unnamed portal shows there.
- **Fix.** A simple query of `pg_cursors` is sent as one.
- **Test.** `test/finds/sql/pg-cursors-lists-routers-own-portal.py`.
- **Cost.** One more round trip for it.
