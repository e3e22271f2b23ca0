# Another router's restart ends a drain

- **Found by:** A review. It may be why two of an outside test's eight drains closed a client's connection.
- **Showed as:** A draining router disconnected its clients 300 ms after the only other one was killed.
- **Cause:** It does not wait while no other router is ready, and took three checks for that.
- **Fix:** It waits as long for another as one has been ready during this drain.
- **Cost:** Stopping the second of two routers leaves the first to drain for longer.
- **Test:** `TestADrainOutlastsAnotherRoutersRestart`
