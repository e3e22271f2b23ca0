# An upgrade drops a cascade's spanning trigger

- **Found by:** An outside test of the operator's tools, run by a model.
- **Showed as:** A delete that had cascaded when the stores were upgraded from format 11 committed without its `AFTER` trigger.
- **Cause:** The stand-ins have other names in format 12, so the upgrade removes them and makes new ones, and shuts no writer out. PostgreSQL skips a queued trigger that has gone.
- **Fix:** A stand-in that exists is changed in place, and keeps its OID.
- **Test:** `test/finds/operator/upgrade-drops-a-cascades-spanning-trigger.py`.
