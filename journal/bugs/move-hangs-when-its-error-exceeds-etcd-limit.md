# A long error left a move half done

- **Found by:** An outside test, run by a model.
- **How it showed:** A check quoted a value of 2 MB in its error, and `cleave move` never returned.
- **Cause:** The job's record held the whole text, and etcd refuses one over 1.5 MiB. An audit entry that large also blocked those spooled behind it.
- **Fix:** Each text in a job, a report or an audit entry loses its middle beyond 16 kB. A client that meets etcd's quota drops the history and lifts the alarm, which nothing else did.
- **Test:** `moves/move-hangs-when-its-error-exceeds-etcd-limit.py`, and two in `internal/control`.
- **Cost:** None.
