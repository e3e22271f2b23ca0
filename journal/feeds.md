# Feeds over a flip

## The problem

A publication blocked a flip. The way round it was to stop the group's writers while its readers caught up and subscribed again, which is the outage that cleave exists to avoid.

## Options

None was measured; they differ in what can go wrong.

| Option | Verdict |
| --- | --- |
| Routers speak the replication protocol, and stitch the stores' streams | Readers would do nothing. But positions, relations' OIDs and transaction ids all need translating, and slots need a home that outlives stores. Not built; it is the only design that would also hide a failover. |
| Readers subscribe to both stores beforehand, and the flip swaps the publications' tables | Order holds only if the stall waits for their confirmation, which `pg_recvlogical` sends every 10 s. |
| The new slot has another name until the old one has been read | Chosen. Order needs no timing, the stall gains one `setval`, and every step can be repeated after a crash. The reader must act once for each flip. |

## The two ends

The new owner's stream must begin after the relay's last commit and before the applications' first. Adding the tables to the publication inside the take-over would do that, but takes a lock that autovacuum holds.
So the publication is there beforehand, and the take-over notes a position to which the slot is later advanced. It does so in a sequence, because a direct client can write as soon as the epoch is set, even if the take-over then rolls back.

The old owner drops the tables from its publications when it retires its copy. That is after the stall, and the relay cannot write there before.

## Failovers

Not built. PostgreSQL 15 and 16 cannot keep a logical slot on a standby. From 17, `sync_replication_slots` needs `hot_standby_feedback`, which holds back the pruning of hot rows, and
`synchronized_standby_slots` waits for all that it names and not for a majority, so one lost standby would stop the feed.
