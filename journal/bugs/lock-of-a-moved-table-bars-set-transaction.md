# A LOCK of a moved table bars SET TRANSACTION

- **Found by:** a tester, by comparison with one PostgreSQL.
- **Showed as:** `SET TRANSACTION ISOLATION LEVEL` got `25001` after it.
- **Cause:** By reading: at `READ COMMITTED` the router's own queries go with the `LOCK`, and take a snapshot.
- **Fix:** **Open, with no attempt.** To begin again would give up the lock.
- **Cost:** None.
- **Test:** `clients/lock-of-a-moved-table-bars-set-transaction.py`, which is expected to fail
