# Two alerts could not fire when they were most needed

- **Found by** an outside test of the operator's tools, run by a model.
- **Cause.** Only a mover measures a move's lag, so `CleaveMoveLags` was silent with no mover. Only a node says that it is the primary, so `CleaveStoreHasNoPrimary` was silent for an external store.
- **Fix.** Coordinators say whether each store takes a write, and how many groups are moving. The second alert uses that, and `CleaveNoMover` covers the first case.
- **Test.** `packaging/alerts_test.yaml` and `TestAlertsFireOnALiveCluster`.
