# How does a router keep its plans through a migration?

**Problem.** [Other tables still felt a migration](felt-migrations.md). Nine groups in four stores had 11,000 transactions a second on 20 cores. We sampled the router's goroutines every 100 ms around an `ADD COLUMN`, and ran `perf` with and without it.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each point read's probe was compiled again, with a question to a store | 1.2 s of the routers' CPU | Plans outlast the catalog. |
| Every statement was analysed again, and rehearsals were described again | 0.3 s, and 112 sessions at the cache's lock | The same |
| Until its router had the catalog, each statement renewed a lease while it held its connection, and each shared pipeline failed | 76-139 sessions there, and 190-320 waiting for a connection | A router that knows which tables a version has altered gives the store that version with the others' statements. |
| Reads of the locked table kept joining shared pipelines | By reading | A shape stops sharing when its trial begins, and not when that ends. |
| An overtaken cross-store commit marked all tables for 10 s | By reading | Only if the change concerns one of its plans |

## Options

| Option | Verdict |
| --- | --- |
| Keep each kind of memo by its text | Not built. There are six, and the hot rows' point into the catalog. |
| Keep old plans, with the old catalog's relations | Unsound. Many checks compare relations by address. |
| **The next catalog has the same objects for unchanged relations, and a plan stays if all of its own do** | Chosen. One rule serves every memo. |

A relation counts as changed if anything linked to it has, by a key, a default, a view or a policy. So a kept object never points to a replaced one.
Only a change of groups, or one that `cleave.note_altered` has listed, keeps anything. A statement that runs a trigger, a view or a function of the application's is always planned again.
Kept objects hold their catalogs in memory, so all are dropped once those have 100,000 relations together.

Two traps showed. A tally had the catalog's version in its text, and would have failed ever after. And a move edits some of PostgreSQL's own functions with no new version, so the first migration after each
seeding, flip or finish found them changed and kept nothing. Such functions are now compared by content.

## Figures

The same cluster at 10,000 a second, with three migrations in about 20 s, once each. The later build also has [the changes to pools and cuts](peak-on-one-machine.md). Without migrations, those of pools alone gave 5 and 33 ms.

| After the first 3 s | Point read's p99, ms | Order's | Reads over 25 ms around a migration |
| --- | --- | --- | --- |
| Before | 46 | 140 | 692-735 |
| After | 6 | 37 | 0-32 |

**What is left.** Any other DDL still drops every plan. A migration holds its own table for 0.3-1.3 s, most of it in cold backends, and for 0.5 s after it every statement passes a barrier.
