# A dropped outbox gave a false verdict

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** `verify` said that two sound copies differed, and the flip was refused.
- **Cause:** A batch took its snapshot, and then waited for the outbox's lock. `TRUNCATE` hid the entries from it, and the note of the reload was too new.
- **Fix:** A batch locks the outbox before its snapshot.
- **Test:** `test/finds/differ/verify-finds-differences-while-an-outbox-is-dropped.py`.
