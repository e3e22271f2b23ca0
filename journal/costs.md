# What the fixes cost

Commits 4c74281 and 6ea062b alternated, three runs each, on a virtual machine with 32 cores, otherwise idle, and PostgreSQL 15.18.
Each run had a new cluster:

    cleave dev up --dir DIR; eval "$(cleave dev env --dir DIR)"
    # load 20,000 orders; group create, move, flip and finish orders, inventory and billing; VACUUM ANALYZE
    pgbench -n -c1 -T3 -M prepared -f STATEMENT    # also -M extended
    pgbench -n -M extended -c128 -j16 -R1000 -T13 -l -f BLIND    # on each of two routers
    pgbench -n -M extended -c6 -j6 -T8 -l -f LOCKING    # likewise

Statements use a random key. Checkouts (scripts not in this repository) order two of 300 products, by guarded increments or
`FOR UPDATE`. Their first 3 and 2 s are discarded.

| Median (range), ms | Before | After |
| --- | --- | --- |
| Read, prepared | 0.31 (0.30-0.31) | 0.33 (0.31-0.35) |
| Read, unnamed | 0.32 (0.32-0.33) | 0.44 (0.43-0.47) |
| Update, prepared | 1.45 (1.42-1.47) | 1.45 (1.35-1.94) |
| Update, unnamed | 1.48 (1.44-1.51) | 1.63 (1.52-2.20) |
| Two-store join, prepared | 0.95 (0.94-1.05) | 1.16 (1.10-1.27) |
| Two-store join, unnamed | 0.96 (0.96-1.05) | 1.18 (1.17-1.34) |
| Blind, orders/s | 1,910 (1,887-1,916) | 1,918 (1,889-1,920) |
| Blind, p50 | 17 (17-19) | 21 (19-29) |
| Blind, p99 | 31 (31-61) | 39 (31-48) |
| Locking, orders/s | 328 (311-348) | 318 (315-328) |
| Locking, p99 | 104 (97-108) | 103 (98-106) |

Nothing failed, and the data agreed. Unnamed reads cost about 35% more, and joins about 20%, in ranges that do not overlap.
Smaller differences are uncertain: two runs of 6ea062b lost 22 and 45 CPU-seconds to the host, and the others under 5.

Not measured: `make bench`, peak throughput, moves, flips, failover, DDL and several machines.
