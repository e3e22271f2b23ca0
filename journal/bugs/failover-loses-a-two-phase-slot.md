# A failover lost a slot with `two_phase`

- **Found by:** A reading of the project's records, by a model.
- **Showed as:** The slot was missing on the new primary, and its reader got an error.
- **Cause:** A new primary's slots are copies, and PostgreSQL does not copy that flag.
- **Fix:** The copy [gets the flag from `pgoutput`](../readers-of-feeds.md#slots-with-two_phase), where the slot had it. Another plugin's is still lost, and `status` warns of it.
- **Cost:** Standbys keep log from such a slot's `restart_lsn`, and a primary reads its file once a second.
- **Test:** `clients/failover-loses-a-two-phase-slot.py` and `clients/two-phase-reader-goes-on-after-a-failover.py`. `clients/failover-loses-another-plugins-two-phase-slot.py` is expected to fail.
