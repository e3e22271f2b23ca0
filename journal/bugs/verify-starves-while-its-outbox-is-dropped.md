# Verify starves while its outbox is dropped

- **Found by:** CI, in one of two runs.
- **How it showed:** One `cleave verify` of a paused move, with a cap of 100 kB, took over 60 s. It usually takes 1-3 s. On one shared core it took 38 and 58 s.
- **Cause:** Not fully traced. Both movers drop the outbox every few seconds, though the verification is reading it, and each time all its tables are copied again.
- **Fix:** **Still open.** A mover that caps an outbox needs a sign that its relay is getting on.
- **What failed:** Dropping only an outbox whose older slots are still untrimmed. Both runs on one core then passed the minute.
- **Test:** `differ/verify-finds-differences-while-an-outbox-is-dropped.py` is expected to fail for this, by a race. Its load and limits are the same, and a false difference still fails the run.
- **Cost:** None.
