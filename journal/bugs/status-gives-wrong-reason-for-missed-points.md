# status gave the wrong reason for missed points

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** With a full repository it was silent for a minute, and then blamed the movers.
- **Cause.** The reason was noted only after five minutes of waiting.
- **Fix.** A mover notes what it is waiting for, and with a reason `status` warns after three intervals.
- **Test.** `test/finds/operator/status-gives-wrong-reason-for-missed-points.py`.
