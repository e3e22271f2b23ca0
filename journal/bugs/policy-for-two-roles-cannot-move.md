# A policy for two roles could not move

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** The move was undone for drift.
- **Cause.** The roles were compared in their stored order.
- **Fix.** They are sorted by name.
- **Test.** `test/finds/tools/policy-for-two-roles-cannot-move.py`, which fails at 4c74281.
- **Cost.** None.
