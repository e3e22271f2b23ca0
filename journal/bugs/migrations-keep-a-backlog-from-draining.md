# Migrations kept a backlog from draining

- **Found by:** An outside test, run by a model.
- **How it showed:** The follower's position stood still for as long as migrations came.
- **Cause:** A backlog was one batch with one position, and each DDL failed it.
- **Fix:** A batch that has lost a second [parks its keys, and is relayed in slices](../giving-way.md#a-backlog).
- **Test:** `moves/migrations-keep-a-backlog-from-draining.py` and `backlog_test.go`, which both force the case. The script first gave a million rows 75 s, which judged the machine. Now a migration fails each batch until some work is kept, and it judges progress.
- **Cost:** Such a backlog writes each key twice more in the follower.
