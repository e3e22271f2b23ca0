# One commit in doubt stops writes to other tables (open)

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** While a decider is down with a commit in doubt, writes to the other store's crossed tables get `40001`.
- **Cause:** A writer passes the whole store's barrier, since its client may have seen that commit on the decider.
- **Fix:** The cuts in this script are [mended](healthy-stores-fail-while-a-third-is-down.md). The writers are not. One could skip the commit in doubt
  only if no reader that passed it as undecided has yet to take its snapshot, and no store knows that. Skipping it blindly would break P6.
- **Why the script cannot pass:** It also reads other rows of the table in doubt. No query can see whether a prepared transaction has inserted a row that a
  filter would match, so that read can only wait, or risk P6.
- **What failed:** `experiments/outage/skip-in-doubt.patch` lets a writer pass a commit in doubt that shares no table with it, once the store has no transaction from before the outage.
  Both of the script's writers then succeeded. But `experiments/outage/late_reader.py` pauses a backend between a reader's barrier and its statement, and that reader found a note without
  the invoice that had caused it. Without the patch the note's writer gets `40001`, and P6 holds. So it was not kept.
- **Designs for the writers, of which that was the last:** Let a writer skip a commit that shares no table with it, and
  - have readers mark crossed tables as watched too. That frees only tables that nobody reads with another, and misses a write that checks two parents, which marks nothing;
  - or announce the skip, and fail the statements under way. A procedure that commits, and a `SERIALIZABLE` snapshot, cannot be failed afterwards;
  - or wait out the store's older statements. A paused router may not have sent its own yet.
- **Two more, not built:** A pending exclusive lock on the tables in doubt would stop a late reader, but only while its holder lives, and would also stop the reads by key that work today.
  Ending every connection to the healthy store, as a failover does, is safe, and fails more work than it frees.
- **Test:** `test/finds/record/outage-stops-work-in-other-stores.py`, which is expected to fail
- **Cost:** None.
