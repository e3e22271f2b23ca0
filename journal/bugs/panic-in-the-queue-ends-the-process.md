# A panic in the queue or a batch ended its process

- **Found by:** A review.
- **Showed as:** It was not seen. The coordinator would have ended, or with none the router.
- **Cause:** Half-changed state could not be trusted, so nothing recovered.
- **Fix:** A batch that has not come to its decision fails, and is halved as for any member's error. Any other panic stops that queue and starts a new one, which to routers and stores is the loss of a coordinator.
- **Cost:** In the second case its open tickets get `40001`.
- **Test:** `TestAPanicInTheQueueOrABatchEndsNoProcess`
