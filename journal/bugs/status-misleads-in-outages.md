# The dashboard and `status` misled in outages

- **Found by:** An outside test, run by a model.
- **Showed as:** No time left for a copy. "Traffic goes on" while writes failed. A failover's errors were "caused by cleave". No advice to reverse after a second flip. No word that applications could not connect, and "down" for a slow member.
- **Cause:** Each sentence went by one process, and not by what clients meet. An error kept its lowest epoch for ever.
- **Fix:** `status` claims traffic only while the routers and every store with tables are up. A router notes the stores whose outage explains an error, and its last two epochs.
- **Cost:** None.
- **Test:** The tests of `internal/ops/status`, and `TestAnOpenPageOverHTTPSFollowsAMoveAndARotation`.
