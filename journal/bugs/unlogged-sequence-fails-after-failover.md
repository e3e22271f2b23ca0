# A new unlogged sequence failed after a failover (K72)

- **Found by** the fault harness.
- **How it showed.** `could not read block 0`, if the new primary's checkpoint took over 250 ms.
- **Cause.** A promotion [leaves such a sequence blank](../failover.md#what-the-tests-found), and its repair needs a page that only a checkpoint writes.
- **Fix.** The node locks those sequences until the repair, so that their users wait. It also repairs them as soon as the page is written, and not at the checkpoint's end.
  Making the page up from `pg_sequence` was rejected: it would forget a `RESTART WITH`.
- **Left.** A sequence whose creation is itself in doubt has no name yet by which to lock it. It can still fail, between its commit and the repair.
- **Test.** `test/finds/moves/unlogged-sequence-fails-after-failover.py`, and `TestNewUnloggedSequencesSurviveAPromotion`, which pauses the checkpointer.
- **Cost.** None for others.
