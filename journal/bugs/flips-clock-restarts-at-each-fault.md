# Each fault restarted a flip's five minutes

- **Found by:** an outside test of the operator's tools, run by a model.
- **How it showed:** Under a fault every 7 s, a flip that saw no quick drain waited for eight minutes, until the faults stopped. That run was not repeated.
- **Cause:** The time was counted in one run of `cutover.Run`, which an error or a change of mover ends.
- **Fix:** A run starts from the count of the last, and a mover's report carries it to the next mover. Time with a store down or a backlog is not counted, as the manual says.
- **Test:** `TestNextMoverGoesOnWithAFlipsClock`, which puts five minutes into a killed mover's last report.
- **Cost:** One read of etcd when a mover takes over a pending flip.
