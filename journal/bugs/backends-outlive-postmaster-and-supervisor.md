# N61: backends outlive their postmaster and supervisor

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** a direct client was still answered after the failover.
- **Cause:** they are kept from learning of the postmaster's death, which would show their waiting commits.
- **Fix:** none yet, and none was tried. Only a third process could end them, as systemd does under the packaged unit.
- **Test:** `test/finds/stores/backends-outlive-postmaster-and-supervisor.py`.
