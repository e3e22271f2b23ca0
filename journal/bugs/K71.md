# DDL needs every store that was ever seeded

- **Found by** a reading of the manual against its promises, by a model.
- **How it showed.** After an `abort`, DDL fails while the unused store is down. While the first store is down no router starts.
- **Cause.** A seeded store keeps the whole schema, and DDL runs in all of them in one transaction. Nothing takes a store off the roll.
- **Fix.** None. DDL that skipped a store would leave it with another schema, so it needs a way to retire the store and seed it again, which does not exist. The statement fails with 40001, applies nothing, and says how to take the store out. Having the migration strike it off the roll was rejected, since a store that was only restarting could then come back only empty. A store that was never seeded is [no longer needed](ddl-needs-store-that-was-never-used.md).
- **What failed.** A router was made to take a store off the roll if it held nothing and had not answered for 5 s, and to go on without it. The DDL passed. But once the
  store was back, `backup`, `reconcile` and `move` all failed, with the advice to give it an empty database. That is worse, so it was taken out.
- **Not tried.** To drop the store's schema at the `abort`. Routers have no way to follow a store from seeded to empty, and it could drop what an operator has put there.
- **Test.** `test/finds/moves/ddl-needs-store-of-aborted-move.py`, which is expected to fail.
- **Cost.** None.
- **Not chosen:** The router could take such a store out of the cluster by itself. But it can then come back only empty, so a short outage and one migration would leave an operator a store to wipe.
  A store that holds groups would have to repeat the missed DDL before it serves, as the role that sent it and on rows that nobody has checked.
