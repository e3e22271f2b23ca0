# A login trigger drew a shown id before the raise

- **Found by:** an outside test, run by a model.
- **Showed as:** after a crash, rows that a trigger wrote for cleave's own logins had ids that a client had been shown.
- **Cause:** a new primary keeps everyone out until it has raised the sequences, but for cleave's user.
- **Fix:** the server has `event_triggers` off for that time, and ends a login that began before. See [the list](../bounds.md#choice).
- **Cost:** a node that has just started also lists its processes before a promotion.
- **Test:** `test/finds/operator/login-trigger-draws-a-shown-id-before-the-raise.py`.
