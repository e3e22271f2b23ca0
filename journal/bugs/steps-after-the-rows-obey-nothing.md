# The steps after a copy's rows could not be slowed, and started over

- **Found by:** The move of 900 million rows, and an audit of each step.
- **Showed as:** Deleting changed rows was one statement of 11 minutes, which a pause or DDL started again. No later step took its turn or asked for room, and the last did not give way to DDL.
  Progress stood still meanwhile, and fell to 0% when a mover restarted.
- **Cause:** Each step had its own checks, or none.
- **Fix:** [One gate](../one-gate.md), and slices that keep their place. `status` counts the changed rows that are left, and a new mover shows the last one's figures until it has its own.
- **Cost:** Beside clients that need the disk, those steps take up to ten times as long.
- **Test:** `internal/move/replicate/gate_test.go`.
