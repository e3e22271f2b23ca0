# A router lowers synchronous_commit from remote_apply

- **Found by:** An outside test of the operator's tools.
- **Showed as:** In an adopted database, a client did not find its own commit on the standby.
- **Cause:** Each commit set it to `on`, against a lower value.
- **Fix:** It leaves `remote_apply` alone. A prepared participant with that value is followed by a write that waits for the replay.
- **Cost:** That write, for such clients only. A batch takes its first member's value.
- **Test:** `test/finds/teams/router-lowers-remote-apply.py`. Cross-store commits were tried by hand, with each store's replay stopped.
