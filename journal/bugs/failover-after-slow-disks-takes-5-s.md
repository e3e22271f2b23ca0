# A failover takes 5 s just after a store's disks have been slow

- **Found by:** a review of long leases.
- **Showed as:** a write that waited 4.5 s, where P5 allows 2.
- **Cause:** a new primary must wait out the [long leases](../slow-node.md#every-disk-is-slow) that keep such a store serving.
- **Fix:** none yet. Leases that need no disk could stay short.
- **Test:** `test/finds/core/failover-after-slow-disks-takes-5-s.py`.
