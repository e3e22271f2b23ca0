# An applier's write fails if a trigger notifies

- **Found by:** An outside test.
- **Showed as:** Under a replication origin, each insert into a moved table whose trigger notifies got `0A000`.
- **Cause:** The first store must decide, and a store that has notified cannot prepare.
- **Fix:** Open. The refusal applies nothing, and the manual lists it. These ways were thought through, and not built:
  - The router cannot hold a trigger's notification for the first store to send.
  - If the other store decides, the first must prepare, which moves the origin at once. Moving it only at `COMMIT PREPARED` fails when a coordinator finishes that, since no SQL shows the position that the session has set. The applier would then repeat a transaction.
  - Leaving the first store out while no position has been set would pass the script, and help no real applier.
- **Test:** `test/finds/clients/appliers-write-fails-if-a-trigger-notifies.py`
