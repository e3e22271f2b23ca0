# N61: backends outlive their postmaster and supervisor

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** a direct client was still answered after the failover.
- **Cause:** they are kept from learning of the postmaster's death, which would show their waiting commits.
- **Fix:** a third process ends them, 200 ms after the supervisor. It knows them by an inherited socket. If it is killed too, they stay until the node starts again, or systemd ends them.
- **Cost:** one idle process for each node of a store that has several.
- **Test:** `test/finds/stores/backends-outlive-postmaster-and-supervisor.py`.
