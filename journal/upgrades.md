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

With 420 tables an upgrade stops writes for 10.9 s. The aim is 2 s, and one reconnection between transactions. **Only the old side of this is built.**

| Option | Verdict |
| --- | --- |
| Old routers hold their clients' work, as in a flip, and hand the sockets to the new process | Not built. The stall would still have the whole migration in it, which grows with the tables, and TLS sessions cannot be handed over. |
| **The next format serves this one too, for one release** | Chosen. Nothing stops, and the routers are then restarted one at a time. Its price is the one named above: each function keeps its old form for a release. |

What the old version must know is in format 11:

- It takes a store of a later format for its own, if that has a `cleave.meta.serves_from` that is no later. The check in `cleave.renew` is the new format's to replace.
- A router [drains](restarts.md#a-router-that-is-stopped), so a pool reconnects once, by itself.

What the first version after it has to do:

1. Add, and change nothing that format 11 reads. Set `serves_from` to 11. Skip `requireUnused` and the eviction when the old format is 11 or later.
2. Replace the functions in one short transaction, and regenerate each table's code in its own, under `fence.Gently`. Old and new code must work together meanwhile.
3. Use nothing new until every store has it and every lease is of the new version. Calls to coordinators carry their versions already.
4. Then raise `serves_from`, and drop the old forms.

A change that cannot be made so leaves `serves_from` at its own format, and upgrades as today.
