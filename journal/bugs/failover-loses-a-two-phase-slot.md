# A failover loses a slot with `two_phase`

- **Found by:** a reading of the project's records, by a model.
- **Showed as:** the slot is missing on the new primary, and its reader gets an error.
- **Cause:** a new primary's slots are copies, and PostgreSQL does not copy that flag.
- **Not fixed:** see [why](../readers-of-feeds.md#reading-by-sql).
- **Test:** `test/finds/clients/failover-loses-a-two-phase-slot.py`, which is expected to fail.
