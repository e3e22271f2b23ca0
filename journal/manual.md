# A manual that a new user can read

## The problem

The manual had grown to 39,000 words, since each fix added its special case. A first cut to 34,500 shortened sentences, and left riddles and words that only the code used.
The second cut to about 29,000 kept whole sentences, and took out repetition and inner workings instead. Both counts are of `wc -w`, which also counts the bars of tables.

## A trace by the manual alone

A reader who was new to the code (a model) followed a point read and a batched checkout with `architecture.md` and `developing.md`. These misled, and are mended:

- The architecture began with the guards, and never said what an ordinary statement does.
- The path of a read left out simple queries, the call to `strategy`, and `exec/point.go`, which is where a point read is in fact sent.
- The path of a checkout left out who writes a rehearsal's SQL, how `COMMIT` reaches `deferral`, and where the coordinator takes the request.
- The table of packages lacked five, and will always lag, so it now has folders only.
- "Step" meant a stage of a batch, a rewrite in a plan, and a checkout's rank.

## A trial on Tryton

The same reader split Tryton 6.0's database (207 tables, `REPEATABLE READ`) with the Debian package, on PostgreSQL 15 and two cores. The first store was external, with a replica, a publication
`FOR ALL TABLES` and two added materialized views. Tryton placed 727 sales meanwhile, and another client wrote both stores ten times a second.

| Tried | Result |
| --- | --- |
| Feeds over a flip, a killed primary and a reversal | `pg_recvlogical` got all 17,332 acknowledged events of the moved table in order, 52 of them twice. A subscriber's sales agreed. |
| Two of Tryton's modules, one while following and one while flipped; a volatile default, `SET NOT NULL` and `TYPE ... USING` while flipped | All ran. |
| A new store, a rotation, and reads on standbys | No client got an error. |
| `release`, of a table made for it | It worked. |
| A restore to a point taken while a reversal waited, not in its stall | Both stores had the same last transaction, and the copies were equal. |
| `trial` | It timed six joins. A negative `--limit` was taken for none, and is now refused. |
| `crossings` | A baseline of a minute's traffic later lacked 21. The migrations explain some, and each set of tables that a transaction reads is a crossing of its own. |
| Materialized views | Both refreshed after the flip, but one [should have moved](bugs/view-in-a-published-schema-stays-behind.md). |

Two things showed only at the flip. `init` had not given the new store `wal_level = logical`, as it now does, and the manual had implied that `read_replicas` needs no restart.
Debezium was not tried, and the dashboard was not judged: two headless screenshots in an outage both caught it still loading.

## Details that left the manual

They tune or explain, and no user acts on them. The code has the present values.

| Area | Detail |
| --- | --- |
| Commit | A store that seems only to have been read is asked before the commit whether it wrote. Only plain reads commit in their own pipeline. |
| Deadlocks | A member of a cycle that only stands in a lock's queue is let past, as on one PostgreSQL. |
| Cut | If a decider is down, the cut locks its participants out of the stores that it reads. A statement takes its table locks first. |
| Copy | Up to eight chunks run at once, or two if the store is not on Linux. Seeding starts over at most 20 times. A mover that lost a job waits 20 s before it takes it again. |
| Flip | It gives up after 50 new starts, 20 verifications or 25 tries past slow writers. The second hold is of 400 ms. `--evict` acts after four back-offs or 5 s, and gives writers 100 ms. |
| Keys | Of several violations for one row, a key within a store comes first. A missing parent comes before a later row's error, and before that of an `AFTER` trigger whose name sorts after `cleave_key_`. |
| Holders | Batched orders pass waiting holders after 75 ms. After three slow guests in a row, their kind are ordinary holders for 5 s. |
| Selling out | Updates wait for those ahead once there is enough for no more than 16, or than are under way. |
| Tickets, loans | A ticket lasts 5 s while the stores are slow. A borrower fails if an order ahead stalls for 250 ms to 5 s. A direct update of a lent row stops the table's loans for 2-60 s. |
| Refusing holders | After 1.7 s at a row with other holders and over 100 batched orders a second; after 1.3 s if 48 wait to run one statement; after 50 ms if over 250 ms of work is ahead. |
