# Spanning code shifted a row's fields after a migration

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** After a `DROP COLUMN`, a function billed the tip as the total.
- **Cause:** The copy's backend kept an old row type.
- **Fix:** [An earlier fix](spanning-trigger-reads-its-row-by-an-old-type.md) had cured the script. A run that holds the text of a row or an enum whose type has changed since now gets `40001` too.
- **Test:** `test/finds/routines/spanning-code-shifts-fields-after-a-migration.py`, and `TestATypeThatChangesUnderAFunctionFailsIt`.
