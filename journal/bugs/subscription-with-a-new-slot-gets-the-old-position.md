# A subscription with a new slot gets the old position

- **Found by:** A tester of the latest fixes, a model.
- **Showed as:** After a flip the publisher was made anew at the same address. A new subscription, made disabled and then enabled, skipped its changes.
- **Cause:** `cleave.left_subscriptions` keeps a position for good, and `cleave.resume_subscription` sees that a slot is new only if one statement makes and enables it.
- **Fix:** open.
- **Test:** `test/finds/moves/subscription-with-a-new-slot-gets-the-old-position.py`.
