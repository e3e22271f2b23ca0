# A correct subscription is refused after a flip

- **Found by:** A tester of the latest fixes, a model.
- **Showed as:** With another `CONNECTION`, one got `55000` although its origin was where the hint said. Another got it with a new slot, which stayed in the publisher.
- **Cause:** `cleave.resume_subscription` compares `0/0` with null, and takes the word `create_slot` to mean false.
- **Fix:** open.
- **Test:** `test/finds/moves/correct-subscription-is-refused-after-a-flip.py`.
