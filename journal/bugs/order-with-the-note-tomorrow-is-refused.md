# An order with the note "tomorrow" was refused

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** `0A000`, if the trigger also had a variable of type `date`.
- **Cause:** Any such word in any value was refused, since the copy's store would read it by its own clock.
- **Fix:** Only the fields that the trigger names are searched, and a word is refused only if that clock would give another answer than the transaction's.
- **Cost:** "now" in such a field can still be refused.
- **Test:** `test/finds/routines/order-with-the-note-tomorrow-is-refused.py`.
