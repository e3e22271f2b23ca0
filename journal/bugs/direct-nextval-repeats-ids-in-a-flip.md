# A direct client's nextval repeated ids in a flip

- **Found by:** A reading of the flip's steps, by a model.
- **How it showed:** A client that bypassed the routers drew ten ids that the new owner then gave again.
- **Cause:** The hand-over reads the sequences, and they are used up only when the old copy is retired. Nothing fences `nextval` in between.
- **Fix:** None yet.
- **Test:** `test/finds/moves/direct-nextval-repeats-ids-in-a-flip.py`.
