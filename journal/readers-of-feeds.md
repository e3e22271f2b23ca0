# What a router and a node may change about a feed's reader

Ten outside scripts showed one habit: cleave had changed something for its own sake, such as a name, a timeout or a list, and the reader met that change. No option here was timed against another.

## Knowing a routed reader

Only a routed reader's slot may be made again after a failover.

| Mark | Verdict |
| --- | --- |
| A prefix of `application_name` | Monitors lost the reader, and a `SET` removed it. |
| An advisory lock | `DISCARD ALL` removes it, which is why there were both. |
| **A row with the backend's id and start** | Chosen. It costs one write for each connection. |

The prefix had also hidden a deadlock. With its own name, a reader can match an external store's `synchronous_standby_names`. Commits then wait for it, while the router holds its events until a later commit.
To pass such a reader's events on at once would work until it reconnects: the router needs a lease to dial, and a lease is a commit. So it is refused. A star matches it as it always did.

## Timeouts

PostgreSQL has one `wal_receiver_timeout` and one `wal_retrieve_retry_interval` for standbys and subscriptions alike. But only a primary runs subscriptions, so a node changes both when it is promoted.
`wal_sender_timeout` can be set for a connection, so standbys bring theirs.

The default of 60 s alone passes the script. But a router reads up to 16 MB ahead, which at 300 kB/s is nearly a minute more before the reader sees a keepalive.
Less read-ahead would mean more replicated writes for each megabyte. So the router repeats the reader's last report, and only while the reader takes a backlog: a dead reader must still time out.

## Refusing a direct reader

| Where | Verdict |
| --- | --- |
| `pg_hba.conf` | A logical connection matches the same lines as an ordinary one. |
| The node ends it at its next look | It has had events by then, and gets more with each retry. That is no refusal. |
| **A login trigger** | Chosen. It exists from 17, which is also where one PostgreSQL could have kept the slot. |

## Reading by SQL

| Option | Verdict |
| --- | --- |
| Refuse it | That breaks pollers that accept the loss. |
| Give the built-in functions a body | The planner puts none in place of a volatile function that returns a set. Marked stable, it would still leave a call in the select list. |
| Lower `upto_lsn` to what the standbys have | Decoding finishes the record that crosses it, which can be a commit. |
| Have the router hold the answer | It does nothing for a direct client, or for dynamic SQL. |
| **Let each trade names with a function that calls it, and then waits for the standbys** | Chosen. The rows are gathered before any is returned, so this holds for every caller. |

A view that is older than the trade would be dumped with the wrong name, so a store that has one goes on as before, and `cleave status` warns of the slot.

A node looks at the slots once a second, and cannot tell who has moved one in between. From 17 that can only be SQL, a router, or a reader that has set `cleave.routed` on purpose. On 15 and 16 it may be a direct replication connection,
so a direct poller's slot is still lost there, as it is on PostgreSQL itself.

## Slots with two_phase

A copy of a slot lacks that flag. A reader gets a `PREPARE` that is older than the flag only with its commit. So a flag that is set too late sends one twice, which stops a subscriber, and one that is set too early never sends it.
This was first thought to have no fix, since a reader sets the flag only where it starts. But the new primary can be that reader, before it moves the copy on.

| Option | Verdict |
| --- | --- |
| Refuse such slots | They work until a failover, and a reader can ask for the flag by SQL that no router sees. |
| `ALTER_REPLICATION_SLOT` | Only 18 has it, and it takes no position. |
| Write the slot's file | PostgreSQL reads it only when it starts. |
| **Move the copy to the flag's position, peek with `two_phase`, and move it on** | Chosen. It is the same from 15 to 18. |

The position is the later of the slot's own and its `restart_lsn`, which no open transaction precedes. The keepers stay behind it. Only `pgoutput` has that option, so another plugin's slot is still lost.

## The roles of an external store's standbys

| Spare | Verdict |
| --- | --- |
| Every role with `REPLICATION` | A feed's reader would keep its old password there, and outlast its drop. |
| Every role that has had a physical connection | One `pg_basebackup` would do the same to its user. |
| **Those that have replayed the log; until there is one, those seen while the first store had no such name** | Chosen. |

A role that is made in both stores within one look of the coordinator, and whose standby has never been seen, is still taken for shared.
