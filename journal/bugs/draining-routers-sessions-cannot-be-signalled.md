# A draining router's sessions could not be signalled

- **Found by** an outside test, run by a model.
- **How it showed.** `pg_cancel_backend` and `pg_terminate_backend` got `40001`.
- **Cause.** The other router's login was turned away as a client's.
- **Fix.** It names itself in its start-up message, and is let in.
- **Cost.** Any client can use that name, and then has a session that is about to end.
- **Test.** `clients/draining-routers-sessions-cannot-be-signalled.py`.
