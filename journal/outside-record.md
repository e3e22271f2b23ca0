# The record of a sale day under faults

Someone who wrote none of the product added `shop chaos --day`, and ran it at 78d2b25 on four clusters for about 12 minutes. Each had eight cores, which were 61-63% busy in the three that ended.
The load had blind, locking and reading checkouts, amendments, restocks, migrations, refreshes, a change feed, restore points and rotations of the secret.

    shop chaos --day --rate 24 --rounds 400 --seed 110 --pairs 0.4 --duration 754s

| Seed, `--pairs` | PostgreSQL | Faults | Flips and reversals | P1-P4, P6, P7 | P5 | Also |
| --- | --- | --- | --- | --- | --- | --- |
| 110, 0.4 | 15 | 132 | 198 | Held | **2.7 s** after a primary's clock jumped | **A restore failed.** |
| 120, 0.4 | 18 | | | **Not judged** | | **A carried feed never caught up**, so its group could not flip again, and the run did not end. |
| 130, 0.9 | 15 | 176 | 154 | Held | Held | **A restore failed.** |
| 140, 0.9 | 18 | 170 | 147 | Held | **2.3 s** after a primary's clock jumped | |

So 478 faults were judged, of an intended 500. In both restores a store's recovery ran out of archived log before the point, which was in one case seven minutes later. [That has since been reproduced](bugs/primary-lost-in-a-switch-leaves-a-gap.md). The other failures had not been traced.

Reading found more than the faults did, with no fault at all: [a feed missed batched updates](bugs/feed-misses-batched-updates.md), a carried feed lost generated columns, and a `REFRESH` across stores used its caller's `search_path`. Those are fixed.
