# A handler in PL/Python missed a key's violation

- **Found by:** An outside test, run by a model.
- **How it showed:** `23503` for the whole statement, where PostgreSQL gives the error to the function's `except`.
- **Cause:** Only PL/pgSQL was searched for handlers, and only its frames were counted in a note's context.
- **Fix:** Code in any other language counts as having a handler, since it may import one. A violation is then `0A000`, and a call that breaks no key works.
- **Test:** `TestCodeInAnotherLanguageMayCatchAViolation`.
- **Cost:** None.
