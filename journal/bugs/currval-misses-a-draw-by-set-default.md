# `currval` missed a draw by `ON DELETE SET DEFAULT`

- **Found by** an outside test of the core, run by a model.
- **How it showed.** It gave the value before.
- **Cause.** The action's plan left out the column's default.
- **Fix.** It includes that.
- **Test.** `test/finds/sql/currval-misses-a-draw-by-set-default.py`.
- **Cost.** None.
