# One commit in doubt stops writes to other tables (open)

- **Found by:** An outside test of commits and the barrier, run by a model.
- **Showed as:** While a decider is down with a commit in doubt, writes to the other store's crossed tables get `40001`.
- **Cause:** A writer passes the whole store's barrier, since its client may have seen that commit on the decider.
- **Fix:** The cuts in this script are [mended](healthy-stores-fail-while-a-third-is-down.md). The writers are not. One could skip the commit in doubt
  only if no reader that passed it as undecided has yet to take its snapshot, and no store knows that. Skipping it blindly would break P6.
- **Test:** `test/finds/record/outage-stops-work-in-other-stores.py`, which is expected to fail
- **Cost:** None.
