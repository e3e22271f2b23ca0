# A deferred trigger hid a row from a holder's probe

- **Found by:** Reading the fix of [the last such bug](holder-sees-all-of-a-commit.md).
- **Showed as:** A holder had seen a cross-store commit in its decider, and counted no line of its new order, though that commit had loaded one with the keys off. Its deferred trigger updated that line, and it committed.
- **Cause:** The probe goes with the commit, ahead of the triggers that fire there. But `SET CONSTRAINTS` fires them earlier, and so does a router if they may need a key checked.
- **Fix:** The probe runs ahead of both.
- **Test:** `test/finds/hot/holder-sees-all-of-a-commit.py`
