# The relay was quadratic after a busy copy

- **Found by:** An outside test of moves, run by a model.
- **Showed as:** An update of 150,000 rows held a flip for over 150 s.
- **Cause:** Statistics that showed an empty table turned the join of an update in place around.
- **Fix:** A subquery finds each row, which leaves the planner one order. The flip takes 2 s.
- **Cost:** One more fetch of each row by its place.
- **Test:** `test/finds/moves/relay-is-quadratic-after-a-busy-copy.py`.
