# `RESET ALL` after `temp_buffers` stopped the session

- **Found by** an outside test, run by a model.
- **How it showed.** Every later statement in the first store got `22023`.
- **Cause.** The default was assigned to the pinned connection. Once temporary buffers are in use, only `RESET` may name another number.
- **Fix.** It is not assigned if the connection has that value.
- **Cost.** None.
- **Test.** `clients/reset-after-temp-buffers-stops-the-session.py`.
