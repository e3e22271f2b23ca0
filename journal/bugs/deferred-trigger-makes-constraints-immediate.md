# What a deferred trigger wrote was checked at once

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** A ledger's deferred trigger saw a debit without its credit, and a balance of 50 was committed for 0.
- **Cause.** The router fires deferred triggers ahead of the commit by `SET CONSTRAINTS ALL IMMEDIATE`, which made immediate all that they queued.
- **Fix.** That command picks its events before it fires any. So an event of cleave's is queued first, gives the constraints their timing back, and queues itself for the next round (`29_rounds.sql`).
  Firing triggers by name would have changed their order, and a refusal would have hit unsplit databases too.
  Deferred keys between stores are now checked before those triggers as well. If a trigger mends a violation, PostgreSQL's order decides, so that gets `0A000`.
  It left [a function's `SET CONSTRAINTS`, and procedures](deferred-trigger-fires-early-after-hidden-timing.md).
- **Test.** `sql/deferred-trigger-makes-constraints-immediate.py` and `triggers-fire-as-in-one-statement.py` in `test/finds`.
- **Cost.** A scan of `pg_constraint` for each round, and a few dead rows in an unlogged table.
- **What the fix broke.** An outside test, run by a model, found that a read-only `COMMIT` failed on the round's row (`round-head-fails-a-read-only-commit.py`), which is mended. That row also gave a reader with dynamic SQL an id (`round-head-gives-a-reader-an-id.py`). So the first event now comes from a statement trigger, which an edit of `pg_trigger` defers.
  Until cleave's user is a superuser it is still a row. Hiding the id was not chosen, since nothing cheap says whether the transaction has written anything else.
