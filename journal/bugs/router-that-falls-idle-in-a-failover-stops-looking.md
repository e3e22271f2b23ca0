# A router that fell idle during a failover stopped looking for the new primary

- **Found by:** a failure of `TestRouterReconnectsToANewPrimaryUnasked` on a slow disk, traced by a model.
- **How it showed:** The failover took 2.4 s, and the router had not followed it a minute later. Its next statement would have had to wait for the search.
- **Cause:** It fell idle just as it reached the new primary, which had no standby yet, so the end of its lease timed out and cost it the connection. An idle router searches again only after a failure on its last primary.
- **Fix:** A router that gives its lease up on another node than that goes on searching, until it has a grant.
- **Test:** `TestRouterThatFallsIdleInAFailoverStillFollows` in `internal/router`.
- **Cost:** None.
- **Not explained:** In that run the router also had no login ready on the standby, which it had in every attempt to repeat it.
