# A first insert drops a cascade's spanning trigger

- **Found by:** An outside test of the operator's tools, run by a model.
- **Showed as:** A delete that had cascaded committed without its `AFTER` trigger, if the child table got its first spanning `BEFORE` trigger's statement meanwhile.
- **Cause:** `cleave.stand_in_for_row_triggers` has the `AFTER` stand-ins removed and made anew, and shuts no writer out. PostgreSQL skips a queued trigger that has gone.
- **Fix:** A stand-in that exists is changed in place, and keeps its OID.
- **Test:** `test/finds/routines/first-insert-drops-a-cascades-spanning-trigger.py`.
