# An empty quoted name made the router panic

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** A trigger with the typo `""` ended each insert's session.
- **Cause:** `analyze.Tokens` took the first part of a name that has none.
- **Fix:** It joins the parts. `FuzzCopy` gives the translation any text.
- **Test:** `test/finds/limits/empty-quoted-name-panics-the-router.py`.
