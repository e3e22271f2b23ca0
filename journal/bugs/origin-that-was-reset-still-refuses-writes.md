# An origin that was reset still refuses writes

- **Found by:** An outside test.
- **Showed as:** After `pg_replication_origin_session_reset`, a write of a moved table that is published got `0A000`.
- **Cause:** A router never forgets that a session has had an origin.
- **Fix:** Open.
- **Test:** `test/finds/clients/origin-that-was-reset-still-refuses-writes.py`
