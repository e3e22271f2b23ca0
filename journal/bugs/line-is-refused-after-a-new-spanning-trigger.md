# A line was refused after its table got a spanning trigger

- **Found by:** A tester of the hot rows' lines.
- **Showed as:** Updates that were waiting got `0A000`, although the same update worked when sent again.
- **Cause:** The router had chosen to run them in one store before they waited.
- **Fix:** Any statement that is refused, and whose code has come to span stores since it began, gets `40001`.
- **Cost:** One PostgreSQL would have run them.
- **Test:** `test/finds/hot/line-is-refused-after-a-new-spanning-trigger.py`
