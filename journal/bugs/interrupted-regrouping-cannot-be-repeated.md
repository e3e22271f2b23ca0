# `group apply --move` could not be repeated after an interruption

- **Found by** an outside test of the operator's tools, run by a model, which restarted a store under the command.
- **How it showed.** The repeat failed with "its tables can change only while it is not moving", naming a transit group that the operator had never declared.
- **Cause.** The command knew only how to begin a trip.
- **Fix.** It first sees through the move of a transit group that is in its way, from whichever stage that has reached.
- **Test.** `test/finds/moves/interrupted-regrouping-cannot-be-repeated.py`.
