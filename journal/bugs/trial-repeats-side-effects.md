# A trial repeated side effects

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** It used up a slot's events, and sent a mail ten more times.
- **Cause.** It relied on a rollback, and knew of no volatile built-in.
- **Fix.** A read with any volatile function is left out.
- **Test.** `test/finds/teams/trial-repeats-side-effects.py`.
- **Cost.** Those get no times.
