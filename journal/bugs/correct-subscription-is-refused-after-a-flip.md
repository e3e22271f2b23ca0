# A correct subscription was refused after a flip

- **Found by:** A review of the fix that carries a subscription's position, by a model.
- **Showed as:** `55000` with `create_slot = true`, and after the hint had been followed for the position 0/0.
- **Cause:** The option's value was not read, and an origin at 0/0 shows as null.
- **Fix:** Both are read as PostgreSQL means them.
- **Cost:** None.
- **Test:** `test/finds/moves/correct-subscription-is-refused-after-a-flip.py`.
