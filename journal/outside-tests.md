# What each pass of outside tests found

Every test was run by a model that had written none of the code, for up to an hour. Each find has a script in `test/finds` and an entry in `bugs`.
The severities are the testers' own: A loses or changes confirmed data; B is an orphan, a torn read or a backup that does not restore; C is a hole in access;
D stops the sale; E is another wrong answer; F another guard; G a crash, hang or stall; H another broken promise.

| Pass | Code | Parts | A | B | C | D | E | F | G | H | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4c74281 | Ten | 33 | 22 | 16 | 6 | 49 | 8 | 20 | 31 | 185 |
| 2 | 4c74281 | The core, drivers, and the operator's tools | 12 | 10 | 2 | 0 | 8 | 0 | 3 | 12 | 47 |
| 3 | 7fbbefd | The fixes, in two groups | 0 | 0 | 0 | 0 | 3 | 0 | 0 | 9 | 12 |
| 4 | 13d586a | The core under faults, clients and SQL, and the operator's tools | 9 | 12 | 1 | 2 | 15 | 0 | 0 | 3 | 42 |
| 5 | d485840 to 3972a9a | The fixes, in two groups | 1 | 3 | 1 | 0 | 1 | 0 | 2 | 3 | 11 |

Pass 2 tried the ground that pass 1 had left. Pass 3 had half an hour on an overloaded machine, and tried no fault, no upgrade and none of the fixes of nodes. Ten of its finds were caused by the fixes.

Pass 4 found its bugs by reading, by comparing with one PostgreSQL, and with random DDL. Its fault runs found nothing:

| Load | Faults | Result |
| --- | --- | --- |
| 233,500 recorded operations on PostgreSQL 15, 18 and both, in eight runs. One had five nodes, one a sale with eight kinds of checkout, and two wall clocks that jump and drift. | 615: kills, pauses, partitions, blackouts of a store, 27 empty disks and one old one, with 187 flips and 32 regroupings. No power loss. | No write was lost and no answer was wrong. The checker caught planted faults. Stalls were not judged, because the cores were saturated. |
| 11,595 acknowledged writes to external stores, during moves and backups | About 55 of their own failovers, crashes and cuts | None was lost. |
| 1,478 of Django 5.2's query tests on a split cluster, and 447 of its schema tests during a reversible move | None | One bug, and documented refusals |

Pass 5 had half an hour, on PostgreSQL 15 only. Eight of its finds were caused by the fixes, in whole or in part. It also read the tests that the fixes had changed, and found five weakened,
which were then restored, and one slightly weaker, which stays: see [K25](bugs/late-need-of-the-first-stores-time-gets-40001.md). A second reading found three more, which were restored too. It accepted that `shop chaos` now sends clients back to their own router after each round,
since a muted router that had them all left none to judge. The pass did not try the fixes of access to external stores, the wait of schema changes for deferring orders, or whatever came after 3972a9a.

Nobody has tried monotonic clocks that drift, a long copy through network cuts, SQLAlchemy, or the dashboard with odd names in a browser.
