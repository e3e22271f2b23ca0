# Two readers with like names got one slot

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** one had no advice, and the other got both publications.
- **Cause:** slots that differ only in cleave's ending were one reader's.
- **Fix:** each store records which slot the ones that cleave makes have come from. Only those of one origin are merged, and only if one is idle, since that is taken to read everything. A first fix went by idleness and names alone.
- **Test:** `test/finds/clients/two-readers-of-one-name-get-one-slot.py`, and `two-idle-readers-of-one-name-get-one-slot.py`.
