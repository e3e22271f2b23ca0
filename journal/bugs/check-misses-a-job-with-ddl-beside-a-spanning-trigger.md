# Check missed a job with DDL beside a spanning trigger

- **Found by:** An outside test of d156896f, run by a model.
- **Showed as:** A recorded job got `0A000` after the flip.
- **Cause:** The record did not say that its transaction had changed the schema.
- **Fix:** Routers record whatever would have kept them from running a statement's code. Five such runs block the flip.
- **Test:** `test/finds/user/check-misses-a-job-with-ddl-beside-a-spanning-trigger.py`.
