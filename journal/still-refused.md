# Why does `SERIALIZABLE` stay within one store?

It gets `0A000` across stores, and `cleave check` blocks the move beforehand. So did all stored code, until [routers learnt to run some](routines.md). No design below is built.

## `SERIALIZABLE`

PostgreSQL fails one of three transactions if the first has a stale read of the second's write, the second of the third's, and the third commits first. Each store sees only its own such pairs.

| Design | How | Cost |
| --- | --- | --- |
| Tickets | A transaction that spans stores updates one row in each before it prepares. | Of those that overlap and share a store, one commits, whatever rows they use. At 20 ms each that is at most 50 a second, and a long report may never pass. |
| Witnesses | In each store it writes a row that a helper transaction has read. The store then takes it for the second of three, and fails it at its first stale read. | Only real conflicts fail. One more connection and two more round trips in each store, and every store prepares. |

Both need a cut at the first statement, as `REPEATABLE READ` has, before anyone knows whether the transaction will span stores.

A Spin model, `serializable.pml` in `experiments/spanning/stages.patch`, has three transactions, each of which reads or writes any of three tables in two stores. That takes in write skew, the read-only anomaly, and transactions of one store among the others.

| Variant | Result |
| --- | --- |
| Each store's own checks | A cycle |
| Tickets | None, in 12.5 million states |
| Tickets for writers only | A cycle |
| Witnesses, of which one is lost after every store has prepared | A cycle. A helper is only a connection, so it would have to be prepared too. |
| Tickets with a flip; witnesses with a flip and no loss | Not known. The searches ran out of time, or of memory at 31 million states. |

The model takes PostgreSQL's rule as given. It leaves out `DEFERRABLE`, whose wait for a safe snapshot would come while the cut holds all commits, and the probes of foreign keys, which run outside the transaction.

## Functions, procedures and triggers

| Way | Verdict |
| --- | --- |
| `postgres_fdw` | It forbids `PREPARE TRANSACTION`, even after a read. |
| An interpreter of PL/pgSQL in the router | It would imitate PostgreSQL, which is where most wrong answers have come from. |
| The store hands each remote statement back to the router, by `dblink`, and goes on with the function | It seemed the one to build. |

A copy of the function would have each statement on another store's tables replaced by such a call, with its variables as parameters and its result types found as for [a stage](stages.md). The router
would run it in the same transaction, and send back rows, a count or an error. Four things stand in the way:

- **The caller's backend is busy.** A checkout inserts an order at home, and then a hold elsewhere that refers to it. That key cannot be checked until the function returns, so its error would come late, past any handler.
- **The barrier.** A statement at home that follows a remote read must not lag behind what that read saw, so each call must pass the home's barrier before it returns.
- **`EXCEPTION` blocks** need a savepoint in every store, and `dblink` does not follow subtransactions.
- **`SECURITY DEFINER` and `SET` clauses** change the role and settings, and the router must be able to trust the store's word for those.

One kind needs no call back: a row-level `AFTER` trigger that uses only one other store, such as a shared audit trigger. Its stand-in could send `OLD` and `NEW` in a notice, as a key trigger does, and the router could fire the real function
there on a table of the same shape. `TG_TABLE_NAME`, `TG_RELID` and the order among a table's triggers would all have to be kept.
