# A coordinator that started during a sale and a move panicked

- **Found by:** The [outside audit](../audit.md), at seed 1, after it had stopped both coordinators.
- **Cause:** An order's first request set watches in the follower, by a catalog that the process had not yet loaded.
- **Fix:** That waits for a later request.
- **Test:** None forces it. No answer was wrong, since routers keep their own queues meanwhile.
