# Recovery to a point in time

## The problem

[One SQL script](backup.md) was the only backup. It holds a snapshot for as long as it takes to read every row, and loses everything since the last run. pgBackRest could archive each store,
but stores that are restored to one time of day hold halves of transactions, and a failover left a gap in the archive.

## One moment

cleave survives the loss of power in all stores at once. So a restore point need only be a state that this could have left: a position in each log, such that nothing before one follows from anything after another.

| Option | Verdict |
| --- | --- |
| A time of day in each store | Clocks differ. Even with one clock, PostgreSQL stops only at commit records, whose times are not in the log's order. |
| Any positions, and repair afterwards | A prepared participant can be settled, but one that has committed without its decision cannot be taken back, nor a child whose parent is lost. |
| A named restore point in each store, on a cut | Chosen. The cut stops decisions and the applications' commits. |

The cut is not enough. The relay passes no gate, so a follower's position could be ahead of its restored owner, whose reused transaction ids would then count as applied; or the owner's outbox could be
trimmed past it. A hand-over that is in the log and not yet visible passes the cut's check of the version. Every write of a relay or a flip ends by locking a row of `cleave.authority`, so the point
locks that table, and `cleave.meta`, for its three round trips. [Other steps](bugs/point-spans-a-step-of-a-move.md) void the point.

On two cores, beside one client's cross-store commits, twelve points held commits for 11 ms each on average. A point marks every table as read by cuts, so with one a minute all commits pass their gate. Neither cost has been measured in a full sale.

## The archive through a failover

| Option | Verdict |
| --- | --- |
| `archive_mode = on` | A standby marks its segments as done, so what a lost primary had yet to push is never pushed. With it, `restore-to-one-moment.py` fails: "recovery ended before configured recovery target was reached". |
| `always`, and every node pushes | Three times the traffic, and three writers of one file. |
| `always`, and a standby's command only waits until the repository has the file | Chosen. After a promotion the same command pushes. The supervisor asks the repository, at most once a second, so a busy store does not ask once for each 4 MB segment. |

## Proof

A point was first confirmed once the newest archived segment was at or after it. But pgBackRest's `info` takes that from the last name in the last folder, whatever lies before it and whichever database wrote it.
Now a point needs a backup with the store's system identifier, its timeline's history, and one version of each segment from that backup on. Its own segment must have the checksum of the store's.
`list` and `restore` ask the same again, since each stanza expires by itself. They bisect, so they read few of the points.

| To fill a gap | Verdict |
| --- | --- |
| A standby pushes what it has | Two would write one temporary file, and with a cipher their bytes differ. |
| A primary skips whatever name the repository has | A store whose disks went back in time would splice two logs. |
| Always a new backup | Hours without a point for a large store, after an ordinary failover. It is the last resort, after 10 s. |
| **The primary fetches it from any node** | Chosen. It looks at each new term and once a minute, which also finds what `archive-push-queue-max` has dropped. |

A sale day with 18 faults of nodes and their disks (seed 110, 6 orders/s) then had 19 points, and each was restored and judged right. On its four overloaded cores, P5 broke once, by 143 ms.

Partial segments are no longer pushed: no restore reads them, and a second version of one would stop the archiver. No backup is resumed, since it may have been another node's.

Left: a restore has no checkpointer, so it needs room for all the log that it replays. That was not tried.

That proof still took pgBackRest's word for a backup. [One holder](one-holder.md) says why it cannot.

## Where points are kept

They were files put with `repo-put`, which 2.60 no longer has. `annotate` would rewrite `backup.info` from a mover's machine while a node's backup does, and their locks are local.
So a point goes in by `archive-push`, under the name of the first store's segment, and expires with that. Listing them reads the whole archive's names, which only people ask for.

## The restore

A node recovers in single-user mode, before its directory is put in place, so an interrupted restore leaves it empty. It then founds the store, as after `initdb`.

Two mistakes would be ruinous, so neither is left to the manual. A restored store's next timelines have the numbers of the original's later terms, so it must archive under another name.
And a drill whose file still names the original external store would settle that store's transactions. So a restore changes the stamps of the roll, which already keeps strangers apart.

## Not built

A point between two others: the moments in between are not consistent. Restoring one store alone: the others have acted on what it would forget.
