# Locks on parents

In PostgreSQL a new child takes `FOR KEY SHARE` on its parent. So `SELECT ... FOR UPDATE` on the parent waits for children under way, and keeps new ones out.
Between stores a child takes only its key's advisory lock, and that lock was honoured by deletes alone. [Data was lost](bugs/parent-for-update-does-not-hold-off-children.md) that way.

## The options

None but the last was built.

| Option | Why not |
| --- | --- |
| Every child locks its parent | Exact, and the least code. But every order would prepare the customers' store, and a first store that cannot prepare could not take part beside another such. |
| Children lock their parents once the table has been locked so | The first locker has to wait out all children, and one `FOR UPDATE` would stop a sale's batches until the mark expired. |
| The locker takes the whole table's key lock | Lockers of different rows would queue, and deadlock with each other's children. |
| The locker takes its own rows' key locks | Built. Only lockers pay. |

## Which rows

No trigger fires for a row lock. But a locked row cannot change, so it still meets the statement's filters, and the join planner already works those out.
After the statement the router asks for the rows that meet them and have an `xmax` under way. `FOR UPDATE SKIP LOCKED` then leaves the transaction's own.

A lock in a function or view has no known filters, and neither has one whose statement also writes the table. The table is then searched whole.
Past 1 GiB that would take seconds, so the transaction takes the table's key lock instead. The first limit was 32 MiB, which made a queue of most job tables.

A portal or cursor is searched again after each read. Counting it for all its rows at once made a queue of every job table that a driver reads with a row limit.

## Many children

A writer of many children took its key's whole table. Two that had each locked a parent first then deadlocked. So a run of children of one parent counts once,
and the table is taken only if it is free, until sixteen times the limit.

## Which lock first

The first idea was to take the key's lock after the row's, and wait. That deadlocks with "insert a line, then update its order". The other order deadlocks
with "update the order, then insert a line". PostgreSQL has one lock, and neither deadlock. So a statement that only locks runs under a savepoint, gives the key 50 ms,
and otherwise gives back its rows, waits, and starts over. A statement that writes keeps its rows, as a delete does.

`LOCK` at the start of a `REPEATABLE READ` transaction must not take the snapshot, and any query would. There the children's check waits for the table's lock itself,
and the router asks on another connection whether any child is under way.
