# A terminated client that read nothing kept its locks

- **Found by** an outside test, run by a model.
- **How it showed.** `pg_terminate_backend` returned true, and the transaction stayed open in another store.
- **Cause.** Only the session's goroutine rolls back, and it was waiting in a write.
- **Fix.** While a write waits, a timer asks whether the session, or the backend whose id it knows, has been ended, and then closes the socket. The store must be asked, since its last message is behind unread rows.
- **Cost.** Two queries a second for a stuck session that knows its process id.
- **Test.** `clients/terminated-client-that-reads-nothing-keeps-its-locks.py`.
