# Two rotations could run at once

- **Found by:** a reading of the project's code, by a model.
- **Showed as:** a second command went on beside a paused one, which could then put an old secret back. No lockout was seen.
- **Cause:** nothing kept them apart.
- **Fix:** the second is refused. On two machines each waits for its own file to be copied.
- **Test:** `test/finds/teams/two-rotations-at-once.py`.
