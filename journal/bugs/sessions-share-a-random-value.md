# Two sessions' joins could get the same random value

- **Found by:** Reading, before any release had it.
- **Showed as:** Nothing yet. Equal joins that call `gen_random_uuid()` would have had one answer.
- **Cause:** Equal reads in a shared pipeline run once. That was safe for point reads, which call no such function. Then joins began to use the same pipelines.
- **Fix:** Only a read that `strategy.SameForAll` allows is run once for several sessions.
- **Test:** `TestSameForAll`. In a run by hand, 24 sessions sent such joins through flips and failovers, and 4,580 values all differed.
