# DDL got `0A000` just after a flip had opened the new owner

- **Found by:** `TestASchemasRenameWaitsOutAFlip`, in one run of 24 on saturated cores. `TestEveryPairOfOperationsAtOnce`, which runs DDL through flips, failed beside it once, but its reason was not kept.
- **Cause:** Routers let work in as soon as the new owner is open. The old one refuses DDL until the next step has made it a follower, and the router took that refusal for a lasting one.
- **Fix:** DDL that has entered a group takes that step itself if the old owner is not known to follow. A refusal while any store is in a flip is `40001`.
- **Test:** `TestDDLRunsAsSoonAsTheNewOwnerIsOpen`.
