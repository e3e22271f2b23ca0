# A restarted standby got no vote

- **Found by** an outside test of the stores, run by a model.
- **How it showed.** The next loss of the primary stopped the store.
- **Cause.** PostgreSQL opens no hot standby then, and the supervisor read the position only by SQL.
- **Fix.** After 5 s without connections, the position is read from the log's files.
- **Test.** `test/finds/stores/restarted-standby-gets-no-vote.py`, which fails at 4c74281.
- **Cost.** A failover that needs such a node takes about a second longer, because it must be sealed on disk.
