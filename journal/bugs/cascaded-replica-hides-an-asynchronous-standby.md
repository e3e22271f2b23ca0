# A cascaded replica hid an asynchronous standby

- **Found by:** An outside test, run by a model.
- **Showed as:** `check` said that an external store had no standby, and passed a move to it, though its failover could lose commits.
- **Cause:** It took every listed replica off the primary's own standbys.
- **Fix:** It takes off only one that streams from the primary's address, or from its port to a machine that the primary sees.
- **Cost:** A replica behind address translation, which also calls the primary by another name than cleave does, now counts as a standby.
- **Test:** `teams/cascaded-replica-hides-an-asynchronous-standby.py`.
