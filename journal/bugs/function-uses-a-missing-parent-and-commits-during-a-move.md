# A function uses a missing parent and commits during a move

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** Between `move` and the flip, a function that inserts a child and then reads its parent commits with what it made of no parent, such as a bill of `NULL`, if another session adds the parent before it ends. PostgreSQL gives `23503`.
- **Cause:** One store now runs the code, and the key is checked at its end. `MindsKeys` does not count a later read of the parent as a way to tell.
- **Fix:** Any code that sets off a key between the groups is translated from the start of the move, as it was before.
- **Test:** `test/finds/routines/function-uses-a-missing-parent-and-commits-during-a-move.py`.
