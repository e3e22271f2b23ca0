# RESET ALL after temp_buffers stops the session

- **Found by:** An outside test that played settings against one PostgreSQL.
- **Showed as:** A session set `temp_buffers`, used a temporary table and sent `RESET ALL`. Its statements in the first store then got `22023`, until `DISCARD ALL`.
- **Cause:** The router keeps the default that it reads back as a setting of the session's own, and assigns it to the pinned connection. PostgreSQL checks an assignment, and does not check a reset.
- **Fix:** Open.
- **Test:** `test/finds/clients/reset-after-temp-buffers-stops-the-session.py`
