# A reversal was refused for drift while a migration was half committed

- **Found by:** An outside fault test, run by a model.
- **How it showed:** `cleave reverse` said that a table was in one store and not the other, and advised to make them agree by hand.
- **Cause:** A comparison keeps DDL out by a lock in the first store. A migration lets go of that when it commits there, and may still be prepared in the others.
- **Fix:** Under that lock, a comparison first waits in each store for the lock that all DDL holds there. So do `cleave reconcile`, the comparison after an upgrade,
  and the step that declares a group in its follower. A backup had its barrier already.
- **Test:** `test/finds/stores/reverse-refused-for-migration-in-doubt.py`.
- **Cost:** One query of each store, when a first comparison has found a difference. Those commands wait for a migration that is in doubt.
