# A read got XX000 when finish dropped the seal

- **Found by:** An outside test, run by a model.
- **How it showed:** "cache lookup failed for statistics object", once in 230,208 recorded operations.
- **Cause:** `DROP STATISTICS` takes a lock that lets readers pass, and the planner first lists a table's statistics and then looks each up.
- **Fix:** The seal is handed to a table of cleave's, and dropped once its table's readers have ended. A lock that shuts readers out would have stalled them behind any long report.
- **Test:** `test/finds/core/read-gets-xx000-when-finish-drops-the-seal.py`.
- **Cost:** `finish` waits up to a second for that, and then leaves it to the mover's sweep.
