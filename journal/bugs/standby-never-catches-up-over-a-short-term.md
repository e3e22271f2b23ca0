# A standby never caught up over a short term

- **Found by:** a fault run of a sale day with old disks, run by a model.
- **Showed as:** a node stayed "catching up", and logged "requested WAL segment has already been removed" without end.
- **Cause:** a term began and ended in one segment, and the store archives, so the promotion renamed that file to `.partial`. PostgreSQL sends the end of the term before from it.
- **Fix:** a new primary copies such a file back, marked as archived.
- **Test:** `TestNodeOfAnArchivingStoreCatchesUpOverTwoQuickTerms`.
