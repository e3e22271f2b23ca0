# Late pings left no slack under P5

- **Found by:** Adding the wait for a silent coordinator to the sums of `timing`, which lacked it.
- **Showed as:** A sum, and no run. A router that was short of CPU waited up to 1.3 s, and 1.84 s at the end of a flip, before any work. Every other loss leaves 450 ms.
- **Cause:** Three late pings counted as one.
- **Fix:** Two do, which makes 0.9 s.
- **Test:** `TestTimersLeaveSlackUnderThePromise`, `TestOnlyARouterThatWakesLateWaitsLongerForAnAnswer`
