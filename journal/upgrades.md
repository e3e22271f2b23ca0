# Upgrading a store in place

## Problem

The first release installed its SQL once and never looked at it again, so a later binary would have called old functions. A store's SQL is
of three kinds: tables with state, some 150 functions, and code that is generated for each group, captured table, key and view owner.

## Where the new definitions come from

| Option | Verdict |
| --- | --- |
| Migrations alone, with a fresh store running all of them | Not built. No file would show a function as it is now, and each change would copy a whole body. |
| Compute the difference between two catalogs | Not built. It cannot know a rename from a drop, nor how to fill a column. |
| **Replay the schema's code, and write migrations only for tables and signatures** | Chosen. Most changes need no migration. |

A test installs each released schema, migrates it and compares the catalog with a fresh store's. The plan had been a digest that forces
a new format. But the same comparison does that once the current format has a released copy, it names the object that differs, and
changes made side by side do not meet on one line.

The event triggers are set aside meanwhile, since they would run code that is half replaced.

## Who upgrades, and when

| Option | Verdict |
| --- | --- |
| Whoever first meets the old format | Not built. `cleave status` on a laptop would stop every router. |
| Old and new routers side by side | Not built. Each function would have to keep its old form for a release, and routers' marks and batches their old meaning. |
| **A router or coordinator, once no old one renews a lease** | Chosen. It costs applications a few seconds. |

A prepared transaction holds locks that the migration needs, and a coordinator settles only under a lease, which the old format
cannot give it. So the upgrade settles first, with no lease. That is safe at any time, because an abort is a compare-and-set at the decider.

**A wrong first idea** was that changing the signature of `cleave.renew` shuts old processes out. A renewal that waits for the migration's
lock has its old body already, and would return a lease on the new format. So the upgrade locks `cleave.meta`, which every new connection
reads first, ends the other connections, and lets a lease's time pass before it changes anything.

## The test's old cluster

A stored data directory would fit one PostgreSQL version only, and could not show what an old process does when left running.
A build from git history would fail in an archive or a shallow clone. So the test builds the release from 0.5 MB of its source, in about 15 s.
It also brings a fresh cluster to the same state, and compares every generated object.

## An upgrade that cuts nobody off

With 420 tables that upgrade stops writes for 10.9 s. The aim was 2 s, and one reconnection between transactions. It remains for format 10 and earlier.

| Option | Verdict |
| --- | --- |
| Old routers hold their clients' work, as in a flip, and hand the sockets to the new process | Not built. The stall would still have the whole migration in it, which grows with the tables, and TLS sessions cannot be handed over. |
| **The next format serves this one too, for one release** | Chosen. Nothing stops, and the routers are then [restarted](restarts.md#a-router-that-is-stopped) one at a time. Each function that they call keeps its old form for a release. |

`internal/store/rolling` takes all stores through each step, and any process can go on where one has died:

1. Older movers are shut out, by a constraint on the streams. So only one version ever reads an outbox or writes a copy, and neither need stay as it was.
2. One transaction adds the tables and replaces the functions. It took 190-310 ms, and locks nothing that clients use.
3. Each table's and key's code is replaced in a transaction of its own. No function is dropped, since a statement that had just found it would fail.
4. The new format's processes are admitted.
5. Once no older process has renewed for 10 s, a coordinator raises the format, waits a lease out, and ends the upgrade.

### What keeps the versions apart

Care would not last, so each way in which two versions meet has a rule or a test.

| They meet in | What holds |
| --- | --- |
| Functions and tables | `TestTheLastReleasedFormatIsStillServed` reads the names from the release's source. It fails if one is dropped, changed, overloaded or locked. |
| What routers expect of each other | Every shortcut that the release lacks is off until the upgrade ends. |
| Calls to coordinators | A method's name carries the format, and a router chooses a coordinator of its own. Only deadlocks are reported to one for all. So hot rows have two queues meanwhile. |
| The shared copy of the catalog | New routers leave it to the old. |
| What a function means | No rule. `TestAnUpgradeOfFormatCutsNobodyOff` runs both versions under a checked load, through a flip. |

### What failed

**The plan was a column `cleave.meta.serves_from`,** which format 11 looks for. Under eight clients it could never be added. Open transactions have read that table, and go on only when
another connection has read it too, for a lease or a cut. That one queued behind the `ALTER TABLE`. So each try stalled the store for a second and gave way, for as long as the load ran.
Now `cleave.meta` keeps the old number until the end, and a new table has the rest.

Replaying the schema also altered every sequence that holds a state, and replaced every view. That deadlocked with each renewal, even on an idle cluster. Both are now left alone unless they differ.

### Result

That test has 420 tables, of which half are reversible and half following. Eight clients buy from two hot rows and check a join after each order, and the first upgrader is killed halfway.
On twelve cores at a load average of 70-90, the longest transaction took 0.47 s. Of 15,624 orders none was retried, and each client reconnected once.

A sale on both versions at once, with 24-40 clients of every kind of checkout, gave no wrong answer through migrations, flips, failovers and a merged feed on PostgreSQL 18.
`test/finds/operator/routers-of-two-formats-share-a-sale.py` is its short form. Before a flip the older routers refused some checkouts as an overload, and the newer ones none.

A client that a stopping router sends to another old one reconnects twice. Only a spare router avoids that, since the first to restart has no new one to send its clients to.
