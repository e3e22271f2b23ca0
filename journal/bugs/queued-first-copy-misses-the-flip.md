# A first copy that had not begun at a flip was never made

- **Found by:** an outside test of recent fixes, run by a model.
- **Showed as:** the subscriber had only the rows from after the flip.
- **Cause:** no store can see a copy that waits for a worker, and the old owner then refused it. Through a router it even served it from its old copy, since it took the reader's `application_name` for one of cleave's own.
- **Fix:** the old owner always refuses it, and the subscriber knows of it. So the advised line moves each unmade copy from the old subscription to the new one before it enables that. PostgreSQL has no command that copies one table of a subscription, so it writes `pg_subscription_rel`.
- **Test:** `test/finds/clients/queued-first-copy-misses-the-flip.py`, and `first-copy-without-a-worker-misses-the-flip.py`, which forces it.
- **Not chosen:** to let the old owner serve the copy, since the new subscription's changes would overtake it.
- **Cost:** a longer line, which fails for a role that is no superuser if there is such a copy.
