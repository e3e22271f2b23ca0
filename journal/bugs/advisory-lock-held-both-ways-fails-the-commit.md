# An advisory lock that is held both ways fails the commit (open)

- **Found by:** An outside test.
- **Showed as:** A session held a lock, took it again for its transaction, and wrote a moved table whose trigger notifies. `COMMIT` got `0A000`.
- **Cause:** The store that has notified must decide, so the first store is prepared, and PostgreSQL cannot prepare such a lock.
- **Fix:** Open. The refusal applies nothing, and the manual now lists it. To release the session's lock around the commit would let a waiter in. To end the first store's transaction early would release its other locks, and `pg_locks` does not tell the two kinds apart.
- **Test:** `test/finds/clients/advisory-lock-held-both-ways-fails-the-commit.py`, which is expected to fail
