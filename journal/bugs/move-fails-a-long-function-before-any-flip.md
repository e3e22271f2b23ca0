# A move failed a long function before any flip

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** From `move` on, and after `reverse`, a nightly function got `54000`.
- **Cause:** Code was translated as soon as one of its groups had a follower.
- **Fix:** [One store runs it](../routines.md#closing-the-kind) while that owns all its tables.
- **Cost:** Until the flip its statements are not batched, as they were not before the move. Code that sets off a key between the groups is still translated.
- **Test:** `test/finds/user/move-fails-a-long-function-before-any-flip.py`.
