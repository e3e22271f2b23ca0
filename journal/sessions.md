# Sessions and migrations after a split

The router was first built for statements. Migration tools and roles broke it in ways that statement tests did not show.
These choices were made on correctness, and none was timed.

## DDL that the router cannot see

Migrations wrap DDL in `DO` blocks to make it repeatable. Such a block ran in the first store alone. That was recorded
as stray DDL and blocked the next flip, but the client was told that it had worked.

| Option | Outcome |
| --- | --- |
| Refuse every statement whose functions contain DDL | Refuses a trigger for a branch that it never takes, and still misses dynamic SQL. |
| Run every such statement in every store | Repeats its writes. |
| Run it once, and replay the DDL that an event trigger saw | Not built. The trigger gets the text of a nested statement only from the error context. |
| Run it everywhere if it has nothing but DDL, and otherwise let the store refuse the DDL when it happens | Chosen. |

The store raises `assert_failure`, because such blocks often end in `WHEN OTHERS THEN NULL`, and that class is not caught
by it. Changes to roles fire no event trigger, so the router looks for the locks that they leave on the role catalogs.

## A pinned connection is not a temporary table

The router took DDL on an unknown relation for DDL on a temporary one whenever the session had a pinned connection.
Migration tools pin one by their advisory lock, so an index on a table made earlier in the same transaction would reach
one store. The session now keeps the names of its temporary relations.

## Passwords

The router logs in to a store with a key that depends on the salt, and each server picks its own. Rewriting
`PASSWORD 'x'` into a verifier would miss the same statement in a `DO` block, and would need SASLprep in the router.
Copying the verifiers that the transaction changed from the first store covers both.

## The token

`cleave.ddl` held the cluster's token while DDL ran, and DDL can run the application's code: a column default of
`current_setting(...)` stores it in a table. It now holds a hash that is good for one transaction. Two settings that any
role may change also print bind parameters, and are refused.

## Commits that the router does not send

The router sets `synchronous_commit` just before its own `COMMIT`. A procedure commits earlier than that, and a deferred
trigger runs later. Forbidding the setting would not bind a function that sets it. So after such a statement the router
makes one more replicated write on the same connection, which covers everything before it.

## What real clients found

psycopg, JDBC and node-postgres matched PostgreSQL at the first try. Django and ActiveRecord both stopped at a migration
that adds a foreign key between stores and fills the column in the same transaction, which was then refused.

TPC-C passed once, and on its second run lost two transactions to deadlocks in `cleave finish`. Removing a table's guard
took one lock and then a stronger one, while a new order that had run `SELECT ... FOR UPDATE` went on to its `UPDATE`.
PostgreSQL fails the later waiter of such a pair at once, whatever its `deadlock_timeout`. The lock is now taken in one step.

`pg_dump` 18 reads all sequences in one catalog query, so it dumped a shell's exhausted sequence without an error. Version
15 reads each by name, and was right. The query is now refused.

Two million nested comment openers kept a session busy for over two minutes, as PostgreSQL's scanner rereads the whole
run of operator characters at each one. The guard on depth did not count comments.

## Sizes and statistics

Applications estimate counts from `reltuples`, and the first store answered for an empty shell.

| Option | Outcome |
| --- | --- |
| Copy the numbers into the first store's `pg_class` | Covers functions and views, but no size, and is always a little old. |
| Send the query to the owner | Wrong for `\dt+`, which lists every store's tables. |
| Fetch the owners' numbers, and put a subquery over them in place of the relation or the call | Chosen. Stored code that asks is refused. |

The numbers first went in as constants. A statement that cancelled processes by their query text then cancelled itself,
because its own text now held theirs. They are parameters.

## Signals

`pg_cancel_backend` hit an idle connection in the first store while the statement ran elsewhere. Passing signals between
routers would need a channel, and a copy of PostgreSQL's rule on who may signal whom. Instead the idle connection runs
`pg_sleep` meanwhile, and the router passes on whatever wakes it.

## Idle parts

A store ended a transaction's part for idleness while the transaction worked in another. Setting the timeout to zero there
would show in `SHOW`. PostgreSQL starts that timer when it reports that it is ready, and stops it at any message. So the
router sends a lone Flush, which has no reply, and keeps the time itself.

## What a pooled connection remembers

A review ran one client's statement between two of another's, and found a dozen things that crossed over or
went missing. All had one cause: the router assumed that a connection was as it had last left it, unless it had seen a
reason to doubt that. These choices were made on correctness and on counted round trips. None was timed.

### Custom settings stay defined

`RESET ALL` and `DISCARD ALL` leave a custom setting as an empty string, where a new backend gives `NULL`. Policies
tell the two apart, and SQL has no way to undefine a setting or to list them.

| Option | Outcome |
| --- | --- |
| Close a connection that has defined one | A new backend for each checkout that calls `set_config`. |
| Rewrite `current_setting` | Misses the first store's functions and policies, which are never rewritten. |
| Lend a connection only to sessions that have defined all that it has | Right, but each new session spoils a clean connection even if nobody reads the setting. |
| The same, for the names that stored code or some client reads | Chosen. The first read of a name in mid-transaction can get `40001`. |

The pool then settles into a kind of connection for each kind of session. A name that is only defined is left out of the
comparison that decides whether a connection needs a reset.

### Local settings

A transaction with `SET LOCAL` and `set_config(..., true)` paid six flights more than its own statements: one to read
`pg_settings`, one replicated write, two to read back what had lasted, and two to reset the connection for its next user.
Nothing can last from a statement that is seen to be only local, so it now pays none. The statement itself goes into the
log that later parts replay. A test counts backends and resets over 25 alternating transactions.

### Sequences with a CACHE

`DISCARD SEQUENCES` before each transaction used up `CACHE` values for each one drawn.

| Option | Outcome |
| --- | --- |
| Pin the connection | Exactly PostgreSQL, and a connection for every client of a schema that has `CACHE 20` everywhere. |
| Discard only when the session has seen a later block | Each discard fetches a later block, which makes the other connections stale in turn. |
| Note `currval` before the statement, and read back what changed | Chosen, on connections that hold a cache. A session's values can come out of order, which PostgreSQL's manual allows for. |

A new session, or one that has called `setval`, still discards, because it must not get a value cached before that.

### A session's advisory lock

A write that was running in another store committed after a failover had given its lock to someone else.

| Option | Outcome |
| --- | --- |
| Check the lease before the commit | A router that pauses after the check still commits late. |
| Take the lock in every store | The next holder would have to reach every store. |
| Let the lock's connection decide the commit | Chosen. It costs such sessions a two-phase commit. |

A part that has run `NOTIFY` must decide, and job queues use both. The lock's part is then prepared with a guard, and a
connection waits for guards before its first advisory lock. That covers a failover, after which every connection is new.
It does not cover `pg_terminate_backend` of the holder between the prepare and the decision.

### Words for the time

Treating every `'now'` or `'today'` as a read of the store's own time would give `40001` to an order whose note says
"today". So the router asks a store for the type, by describing the statement with a parameter in that place.

### Other encodings

The parser takes only UTF-8. Converting statements alone fixed an accented constant, and left a join on an accented table
broken, because the router's own parameters and results still had the wrong encoding. All of cleave's own text is now
converted at the connection. Connecting in UTF-8 and converting the client's values would need every type's binary format.

### A store that dies under a lease

A transaction with other stores' connections should give up after 3 s, and one that came just after the crash waited 10 s.
We first guessed at the loop that tries a statement again, and watching that changed nothing. A statement can wait in several
places, so one goroutine now interrupts those that need a dead store, wherever they wait.

### A router's CPU for a point read

On six busy cores a profile showed about 80 µs a read, with 47% in the two `write` calls and 9% in `read`, as in
[the earlier study](proxy.md). The rest is spread thinly. We changed nothing.

### Notifications from different stores

They can still arrive out of commit order. A notification carries no time, and a second one that did would make every
transaction with a conditional `NOTIFY` take PostgreSQL's global notification lock, and be unable to prepare.

## Still open

A role that connects straight to a store can set `cleave.catalog` as a router would. The stand-ins then trust it to check
its own foreign keys. It cannot write a table that the store does not own.
