# A primary lost in a switch left a gap in the archive (N90)

- **Found by** two fault runs, whose logs are gone, and then by reading how PostgreSQL marks segments.
- **How it showed.** "Recovery ended before configured recovery target was reached", for a listed point minutes later.
- **Cause.** Each point switches segments. A standby that has the switch record, but not the zeros after it, is promoted into the next segment, and marks the unfinished one only when it is about to remove it. That gives those runs' error with one `kill`. A replaced disk gives it too, and so would a mark lost with the power; which of them struck is not known.
- **Fix.** As for [a replaced disk](replaced-disk-leaves-gap-in-lagging-archive.md). The zeros are added, so that pgBackRest never meets two versions.
- **Test.** `test/finds/operator/primary-lost-in-a-switch-leaves-a-gap.py`. It failed at its first run before the fix. `TestASegmentWithoutItsPaddingIsMadeWhole`. `shop chaos --day` now restores every listed point.
- **What failed.** A fault run with the first seed, on four busy cores, had 15 faults and no gap.
