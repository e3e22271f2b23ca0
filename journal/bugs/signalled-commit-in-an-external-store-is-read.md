# A signalled commit in an external store is read early

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** a router showed a row that the standby lacked.
- **Cause:** a signal ends a commit's wait, and cleave does not start that server, so it cannot hold the backend.
- **Not fixed:** see [why](../losses.md#a-commit-that-shows-before-a-standby-has-it).
- **Test:** `test/finds/stores/signalled-commit-in-an-external-store-is-read.py`, which is expected to fail.
