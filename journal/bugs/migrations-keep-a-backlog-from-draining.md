# Migrations kept a backlog from draining

- **Found by:** An outside test, run by a model.
- **How it showed:** The follower's position stood still for as long as migrations came.
- **Cause:** A backlog was one batch with one position, and each DDL failed it.
- **Fix:** A batch that has lost a second [parks its keys, and is relayed in slices](../giving-way.md#a-backlog).
- **Test:** `moves/migrations-keep-a-backlog-from-draining.py`, and `backlog_test.go`, which forces the case.
- **Cost:** Such a backlog writes each key twice more in the follower.
