# A failover loses a slot that is read past the routers (N6)

- **Found by:** A reading of the project's records, by a model.
- **How it showed:** On PostgreSQL 18, a slot that was made with `failover` and read directly is missing on the new primary. `cleave status` warns of that beforehand.
- **Cause:** It is left out on purpose. Its reader may have had a commit that no standby has, and to keep the slot would hide that. On 15 and 16 PostgreSQL loses it too.
- **Partly fixed.** [A direct replication connection is refused](direct-reader-is-let-in-and-loses-its-slot.md) from 17. A slot that is read by SQL is still lost, with an error.
- **Tried:** The idea was to name enough standbys in `synchronized_standby_slots`, which holds such a reader back, and then to make its slot again as a routed one is.
- **What failed:** [On ordinary servers](../../experiments/limits/failover_slots.py), the original slot was held back, but its copy gave a commit that no standby had. PostgreSQL does not copy `failover`, and a new primary's slots are all copies.
  So a second failover could turn the error into a wrong feed. The original also stops for as long as a named standby is down.
- **Not built:** The node could keep that setting on live standbys, and set `failover` again over a replication connection. It would have to record the slot as unsafe, on a majority, until that is done.
- **Test:** `test/finds/clients/failover-loses-a-direct-readers-slot.py`, which is expected to fail.
