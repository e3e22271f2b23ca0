# A join saw an empty table during a reload

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** A count of 5,000 came out as 0.
- **Cause.** A lone read took its snapshots before its locks, and `TRUNCATE` hides rows from an older snapshot.
- **Fix.** After its snapshots the read locks its tables, and starts over if it had to wait or a table has another file or name than its snapshot shows. Locking first is not possible: `LOCK` needs privileges that a view's reader lacks, and a function would take the snapshot.
- **Test.** `test/finds/sql/join-sees-empty-table-during-reload.py`.
- **Cost.** One more round trip.
