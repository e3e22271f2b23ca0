# N46: a store whose every disk is slow serves nothing

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** no write in 21 s, with 400 ms for each `fsync`.
- **Cause:** a renewal takes longer than its lease.
- **Fix:** [leases are long](../slow-node.md#every-disk-is-slow) while the disks are slow.
- **Test:** `test/finds/core/store-whose-every-disk-is-slow-serves-nothing.py`, and `test/finds/core/transfers-go-on-while-every-disk-is-slow.py`.
