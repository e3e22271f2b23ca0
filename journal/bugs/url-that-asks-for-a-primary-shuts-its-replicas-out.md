# An external store's URL could shut its read replicas out

- **Found by:** a tester.
- **Showed as:** With `target_session_attrs=read-write`, `check` said that the replica did not answer, and blocked every move.
- **Cause:** A replica's URL was the store's with another host.
- **Fix:** It also loses the parameters that choose a server.
- **Cost:** None.
- **Test:** `teams/url-that-asks-for-a-primary-shuts-its-replicas-out.py`
