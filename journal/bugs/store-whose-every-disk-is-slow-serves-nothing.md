# N46: a store whose every disk is slow serves nothing

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** no write in 21 s, with 400 ms for each `fsync`.
- **Cause:** a renewal takes longer than its lease.
- **Fix:** none yet, and none was tried. See the first option in [slow nodes](../slow-node.md).
- **Test:** `test/finds/core/store-whose-every-disk-is-slow-serves-nothing.py`.
