# A test of keys took the relay's wait for a session's

- **Found by:** A run of `TestRacesMatchPostgreSQL` on busy cores, which failed four times in six.
- **Showed as:** `conn busy`, after the case that inserts 4,000 children.
- **Cause:** The test goes on once its statement has ended or some backend waits for a lock. It left out cleave's own by an exact name, and so counted two
  of the relay's, which were waiting to extend one file.
- **Fix:** It leaves out all of cleave's backends, and waits to extend a file. Its cases and comparisons are the same.
- **Cost:** None.
