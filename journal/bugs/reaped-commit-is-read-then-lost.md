# A commit that a coordinator ended was read, and then lost

- **Found by:** An outside test of the core, run by a model.
- **Showed as:** A client read a row of a lost router's procedure, which the next primary lacked.
- **Cause:** Ending a backend that waits for its standbys shows its commit. A coordinator did that to a silent router's backends, and a router to its
  own when it looked for a lost commit.
- **Fix:** Both spare such a backend, and try again. In a managed store `pg_terminate_backend` itself now waits too, so the script passes with either
  fix.
- **Test:** `test/finds/stores/reaped-commit-is-read-then-lost.py`
- **Cost:** None.
