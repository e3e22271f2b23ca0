# An open migration of a key stopped restore points

- **Found by:** An outside test, run by a model.
- **Showed as:** No point was taken while a transaction that had added a foreign key between stores was open.
- **Cause:** Its look at the groups was `SELECT ... WHERE false FOR SHARE`. That holds no row, but locks `cleave.authority`, as a point must. The first guess was that it needed the rows, and that every step of a move would need another lock.
- **Fix:** It runs that query only if it is to hold the rows.
- **Cost:** None.
- **Test:** `operator/open-migration-of-a-key-stops-restore-points.py`.
