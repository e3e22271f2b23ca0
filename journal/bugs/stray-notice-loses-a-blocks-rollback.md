# A stray notice lost a block's rollback

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** A function answered "sold out", and its order was committed.
- **Cause:** Each run skipped as many notices as the earlier ones had had, whatever those were.
- **Fix:** A run marks the place where it takes its last answer, and only what follows is new. Each event has the number of calls so far, and one that does not fit is refused.
- **Test:** `test/finds/routines/stray-notice-loses-a-blocks-rollback.py`.
