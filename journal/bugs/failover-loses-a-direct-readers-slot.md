# A failover lost a slot that was read by SQL

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** the slot was missing on the new primary, where PostgreSQL 17 can be set up to keep it.
- **Cause:** it was left out on purpose. Its reader may have had a commit that no standby has, and to keep the slot would hide that.
- **Fix:** the four functions that read a slot [return only once a majority has what they have read](../readers-of-feeds.md#reading-by-sql). From 17 any slot that is read by SQL is then made again. Before that a router must vouch for it, by its name in the statement or a parameter.
- **Tried before:** `synchronized_standby_slots`. [On ordinary servers](../../experiments/limits/failover_slots.py) it held the original slot back, but not its copy, and a new primary's slots are all copies. It also stops a reader while a named standby is down.
- **Cost:** a read waits twice for the standbys, and for as long as there is no majority. Its errors have one more line of context.
- **Test:** `test/finds/clients/failover-loses-a-direct-readers-slot.py`, `clients/failover-loses-a-routed-pollers-slot.py` and `clients/view-of-a-slot-outlasts-a-move.py`.
