# A namesake replaced an absent standby's password

- **Found by:** A reading of an earlier fix, by a model.
- **How it showed:** An external store's standby could not log in when it came back.
- **Cause:** Only the roles of connected standbys were spared.
- **Fix:** The store remembers the roles that have streamed, and its own replication roles until one has. A router refuses to alter or drop such a role through its namesake.
- **Test:** `teams/namesake-replaces-an-absent-standbys-password.py`.
