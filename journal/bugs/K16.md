# A cancel could be missed

- **Found by** the project's own records.
- **How it showed.** In a statement's first 20 ms, in one that spans stores, or through another router.
- **Cause.** A signal had to hit a sleeping connection, and a cancel request had to reach the session's router.
- **Fix.** The pinned connection shows its session's id, and routers pass both kinds on to that session.
- **Test.** "signals" in `TestSessionsKeepTheirOwnState`.
- **Also.** A signal from a function or a direct connection still relies on the sleep.
