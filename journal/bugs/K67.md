# A write that a flip overtook got 40001

- **Found by:** The project's own records.
- **Showed as:** `INSERT ... SELECT` from a group that flipped while it waited.
- **Cause:** Only reads ran under a savepoint.
- **Fix:** So do writes whose effects a rollback takes back, while a group that they only read is moving.
- **Test:** `test/finds/core/commit-keeps-its-safeguards.py`
- **Cost:** A savepoint.
