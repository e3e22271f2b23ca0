# N4, N5: a slow clean stop emptied unlogged tables

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** beside a reader that had not confirmed, a stop took 22 s and lost the rows.
- **Cause:** PostgreSQL's shutdown waits for every logical reader. And the supervisor gave up on a shutdown after 30 s, or 5 s in a store of one node, and on the copy or the retries after a minute.
- **Fix:** a stopping node ends its readers' connections, and none of those has a limit any more. N5 was mended earlier: `stopWhileUnheard` forces it. A crash, a failover and `pg_ctl stop`, which is one, still empty the tables, as on any PostgreSQL whose standby is promoted.
- **Test:** `test/finds/clients/feed-reader-makes-clean-stop-empty-unlogged-tables.py`, and `TestUnloggedRowsSurviveASlowShutdown`.
- **Cost:** a backend that ignores the shutdown stalls such a store until it ends or the node is killed.
