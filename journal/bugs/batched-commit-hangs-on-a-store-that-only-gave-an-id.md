# A batched commit hung on a store that had only given it an id

- **Found by:** An outside record of d156896f.
- **Showed as:** With that store down, `COMMIT` got no answer.
- **Cause:** `confirmDraws` waited for a new lease with no deadline.
- **Fix:** It waits as long as a statement does, and the commit then gets `40001`.
- **Cost:** None.
- **Test:** `test/finds/record/batched-commit-hangs-on-a-store-that-only-gave-an-id.py`
