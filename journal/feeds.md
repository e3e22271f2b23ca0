# Feeds over a flip and a failover

## The problem

A publication blocked a flip. The way round it was to stop the group's writers while its readers caught up and subscribed again, which is the outage that cleave exists to avoid.

## Options

None was measured; they differ in what can go wrong.

| Option | Verdict |
| --- | --- |
| Routers speak the replication protocol, and stitch the stores' streams | Readers would do nothing. But positions, relations' OIDs and transaction ids all need translating, and slots need a home that outlives stores. Not built. |
| Readers subscribe to both stores beforehand, and the flip swaps the publications' tables | Order holds only if the stall waits for their confirmation, which `pg_recvlogical` sends every 10 s. |
| The new slot has another name until the old one has been read | Chosen. Order needs no timing, the stall gains one `setval`, and every step can be repeated after a crash. The reader must act once for each flip. |

## The two ends

The new owner's stream must begin after the relay's last commit and before the applications' first. Adding the tables to the publication inside the take-over would do that, but takes a lock that autovacuum holds.
So the publication is there beforehand, and the take-over notes a position to which the slot is later advanced. It does so in a sequence, because a direct client can write as soon as the epoch is set, even if the take-over then rolls back.

The old owner drops the tables from its publications when it retires its copy. That is after the stall, and the relay cannot write there before.

## What changes while a flip waits

A flip can wait for minutes, so the mover readies the feeds before each attempt. A numbered turn, which both stores check, keeps a paused mover or a late `--forget` from undoing that.

| Option | Verdict |
| --- | --- |
| Compare the slots behind the fence, as the publications are | A slot can be made at any time, under no lock, and a reader that reconnects would make flips back off. |
| **One hidden slot, and the readers listed when the old owner stops publishing** | Chosen. A later slot is a subscription to a publication that no longer has the tables. |
| Have every publication take only inserts until the take-over | It needs no guess at which tables PostgreSQL refuses deletes on. But a direct client can write before the take-over commits, and would lose updates. |
| **Do that only for tables that cannot be updated** | Chosen. |

A repeated `flip --carry-feeds` used to ready the feeds again in mid-flip, and could fail for that. Now it only waits.
The [feed that never caught up](outside-record.md) left no logs, and was not reproduced. One cause would fit: that run dropped its old slot past the routers, a failover within a second brings such a slot back, and the next flip waits for its reader.
PostgreSQL's own synchronized slots return in the same way. The run now drops it through a router, which had made a drop durable only in the simple protocol. Runs of that seed did find [a standby that never caught up](bugs/standby-never-catches-up-over-a-short-term.md).

N6 has two halves. A failover loses a slot that is read directly, with an error, as on one PostgreSQL 15 or 16. From 17 that can be set up to keep such a slot, and cleave keeps it only for a reader that comes through a router. And a reader that does not add its new slot gets no more of the group, as after `ALTER PUBLICATION ... DROP TABLE` there:
the operator has asked for that by `--carry-feeds`, and the events wait in the new slot. [An experiment](../experiments/limits/one_postgres.py) shows that silence, and `two-idle-readers-of-one-name-get-one-slot.py` that a late reader misses nothing. An error for that reader would also end the feed of the tables that stay.

## Failovers

A failover lost the store's slots, so every reader had to copy its tables afresh. Two things are needed: a slot on whichever standby wins, and a reader that is not ahead of it.

| For the reader | Verdict |
| --- | --- |
| `synchronized_standby_slots` | Only from version 17, and it waits for all that it names, so one lost standby would stop the feed. |
| Nothing | With the hold taken out, `feeds-outlast-a-failover.py` fails for both readers: they get a commit that no standby had. |
| A router compares each message's position with the standbys' | A transaction's changes have earlier positions than its commit, so they would pass. |
| **A router passes on what it has read only after a later replicated write** | Chosen. It parses nothing, and works for any plugin. It costs one such write for up to 8 MB, and four a second while idle. |

| For the slot | Verdict |
| --- | --- |
| `sync_replication_slots` | Only from 17, and it needs `hot_standby_feedback`, which holds back the pruning of hot rows. |
| Write the slots' files at the promotion | PostgreSQL reads them only when it starts, which would pass the promised 2 s. |
| Copy each slot to each standby | Every new slot, and so every flip, would restart the standbys. |
| **One slot that stays behind all others, copied and moved on after a promotion** | Chosen. A standby restarts once. The primary's own keeps the catalogs' old rows, so no feedback is needed. Each node decodes the log about three times over, without its rows; that was not measured. |

Making every slot again would have turned a direct reader's error into a silent gap, so only those whose last reader came through a router are kept.
A direct reader that comes and goes between two of the primary's looks, a second apart, is not noticed if the slot has had a routed one.

From version 16 a standby with a logical slot does not start without `hot_standby`, which is how a node used to start for its own promotion. That was found in PostgreSQL's source.

## Publications of all tables

PostgreSQL publishes every logged table with a user's OID. Giving cleave's tables OIDs below 16384 would hide them, but outboxes are made at run time, and `pg_upgrade` and dumps would lose them all.
So the publication is changed instead, in the transaction that makes cleave's schema. It becomes a list of schemas, which locks no table. Only a schema that a group leaves becomes a list of tables.
