# Spanning code needed more rights than its caller

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** Without `USAGE` on a type's schema, a handler caught `42501`, and the audit row was missing.
- **Cause:** The translation names types, and its errors went to handlers like any other.
- **Fix:** Every value is read once where no handler is in reach, and a failure there is `0A000`. `check` names the role and the right.
- **Cost:** A value of an application's type is read twice.
- **Test:** `test/finds/routines/spanning-code-needs-more-rights-than-its-caller.py`.
