# A subscription with a new slot got the old position

- **Found by:** A review of the fix that carries a subscription's position, by a model.
- **Showed as:** It skipped the changes of a publisher that had been made anew at the same address.
- **Cause:** The position was kept for good, and a slot counted as new only if the statement that made it also enabled it.
- **Fix:** Any statement that makes the slot forgets the position. After the move's end the same `CONNECTION` proves nothing, so a subscription that reuses the slot is refused until it has the position.
- **Left:** Before `finish`, a slot of that name that is made by hand in a new publisher at the same address is still taken for the old one.
- **Cost:** None.
- **Test:** `test/finds/moves/subscription-with-a-new-slot-gets-the-old-position.py`.
