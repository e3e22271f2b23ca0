# Verify starves while its outbox is dropped

- **Found by:** CI, in one of two runs.
- **How it showed:** One `cleave verify` of a paused move, with a cap of 100 kB, took over 60 s. It usually takes 1-3 s.
- **Cause:** An outbox counted as unread if no batch had it locked at two looks. So it was dropped between a verification's batches, and its tables were copied again each time.
- **Fix:** It counts as unread only if the follower has applied nothing between the looks. The relay of a paused move runs while that is verified.
- **What failed:** Dropping only an outbox whose older slots are still untrimmed. Both runs on one core then passed the minute.
- **Test:** `TestAnOutboxIsKeptWhileAPausedMoveIsVerified`. `differ/verify-finds-differences-while-an-outbox-is-dropped.py` excuses nothing again.
- **Cost:** None.
