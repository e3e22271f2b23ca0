# A control member was not ready beside one that had just joined

- **Found by:** `TestReleasedClusterIsUpgradedInMidMove`, in 2 of 22 upgrades.
- **Showed as:** After a rolling restart, `status` said of one member that the control members do not answer.
- **Cause:** etcd accepts connections, and answers none until its announcement of itself has been committed. A learner's first one often seems to be lost, and is repeated after about 6 s. A client that had turned to such a member spent the readiness check's whole second there.
- **Fix:** After a quarter of a second the check asks every member.
- **What failed:** Calling a member ready only once it answers. That made a round of three restarts take about 7 s longer.
- **Test:** `TestPingDoesNotWaitForASilentMember`.
