# Why did the peak day pass a barrier for every statement?

**Problem.** On 48 machines, each store got about 800 listings and 520 questions about decisions a second, for 900 statements of its clients. Transfers sat idle in one store while they waited for a barrier in the next.
Few of the day's tables are crossed, so most of that should not have been there.

## Migrations

A schema change marked all of a store's tables for ten decision epochs, and the day has one every 5 s. So that mark never ended: every statement passed a barrier, and no read was plain or optimistic.
That is by reading. The stores' queries for the catalog's version, which only that mark causes, agree with it.

| Option | Verdict |
| --- | --- |
| A shorter mark | It must outlast its epoch and the settling of that, which is most of those 5 s. |
| Mark only the table of a plain `ALTER TABLE` | Not built. Row types, maps of OIDs and the definitions of hot tables are read with no lock on it. |
| Delete the mark after the commit | Unsound, since other processes remember it and rely on it without asking. |
| **A mark under a name that only the committing process knows** | Chosen. It takes that off 0.5 s after its last schema change is complete, and after any doubt leaves it to run out. |

The mark is renamed and not deleted, since a cut outlasts only the versions that have made a mark. Two checks had taken the mark to mean that a router's catalog may be behind, and now compare the stores' versions too.

The cost is that each migration after a pause waits for every router's word while it has its locks. It asks all stores at once, where a first mark asked them in turn.

In one run each of 5,900 reads, updates and blocks on tables that are not crossed, beside an `ADD COLUMN` every 5 s, listings fell from 9,613 to 994, and the mean latency from 2.8 ms to 2.3.
The migrations took 210-270 ms either way, with two routers. The peak day was not run again.

## Transfers

Each update by key waited for a barrier, and the commit for a third. A holder's update already ran ahead of its barrier, under a savepoint. So does any transaction's first in a store now, [with no savepoint](bugs/update-ahead-had-another-xmin.md).
The first store's barrier is begun only at the commit, beside the `PREPARE`, since a statement in the second would retire it.

| 150 transfers/s either way, 2 ms apart, in alternated runs of 4 s on four busy cores | Before | After |
| --- | --- | --- |
| Mean latency, ms | 45, 45, 47 | 37, 34, 34 |
| Listings for each | 3.0, 3.0, 3.0 | 2.0, 2.0, 2.0 |

An update that finds no row, or fails, now takes two more round trips. Later updates in a store still wait, since a savepoint around a row that the transaction has locked takes a multixact.

When a store is slow, each drain of each router began to finish its participants after 100 ms. A router now has one such helper for a store and decider, and past four routers they begin at random, up to 500 ms. That was not measured.

## Read guards

A statement in a block first asked whether its store had handed its group over. An update or delete of one table no longer does, since the fence refuses it even if it finds no row. The others name the group's sequence
in their text, which `cleave.epoch` looked up at each call. A block of a read and two updates went from 1,173, 1,650 and 1,884 a second to 1,474, 1,748 and 2,103, on the same cores.

## Not built

| Step | What it needs |
| --- | --- |
| One flight for a lone update | After a lost reply the receipt says whether it committed, but not how many rows it changed. And the choice of gate and barrier would precede its wait for the row, so the store would have to check its marks. |
| One closing statement | The schema check must come before the router answers or follows up, and the gate at the commit. So only `SET LOCAL` can join the receipt. |
| The commit's listing in the flight of its `PREPARE` | It would save the prepared participants a round trip each, and leave the decider's. |
