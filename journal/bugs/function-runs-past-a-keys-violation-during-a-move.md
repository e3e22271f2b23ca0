# A function runs past a key's violation during a move

- **Found by:** An outside test of recent fixes, run by a model.
- **Showed as:** Between `move` and the flip, a function that inserts a child with no parent goes on, and its client gets a later statement's error, such as `P0002`, in place of `23503`.
- **Cause:** One store now runs the code, and the key is checked at its end. `MindsKeys` does not count a later error or notice as a way to tell.
- **Fix:** Any code that sets off a key between the groups is translated from the start of the move, as it was before.
- **Test:** `test/finds/routines/function-runs-past-a-keys-violation-during-a-move.py`.
