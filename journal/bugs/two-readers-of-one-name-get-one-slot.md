# Two readers with like names got one slot

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** one had no advice, and the other got both publications.
- **Cause:** slots that differ only in cleave's ending were one reader's.
- **Fix:** they are so only if one is idle, since that is taken to read everything.
- **Test:** `test/finds/clients/two-readers-of-one-name-get-one-slot.py`.
