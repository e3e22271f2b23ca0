# A router that fell idle during a failover stopped looking for the new primary

- **Found by:** a failure of `TestRouterReconnectsToANewPrimaryUnasked` on a slow disk, traced by a model.
- **How it showed:** The failover took 2.4 s, and the router had not followed it a minute later. Its next statement would have had to wait for the search.
- **Cause:** It fell idle just as it reached the new primary, which had no standby yet, so the end of its lease timed out and cost it the connection. An idle router searches again only after a failure on its last primary.
- **Fix:** A router first takes a lease from the new primary, and gives it up only then.
- **Test:** `TestRouterThatFallsIdleInAFailoverStillFollows` in `internal/router`.
- **Cost:** None.
- **What failed:** Going on with the search after giving the lease up. A router without a lease opens no logins in advance, so the first test would still fail if the router reached the node only after its promotion, as it seems to have in that run.
