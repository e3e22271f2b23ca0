# Migration stalls a busy machine

- **Found by:** CI, in `TestPeakDay`.
- **How it showed:** No checkout committed for 2.5 s. It failed in 9 of 60 runs on five or six cores of another machine, all while that one's host was starved, and at 04ecc954 too.
- **Cause:** At each `ADD COLUMN`, five routers and the coordinators load the catalog and every backend prepares anew. The test's five cores were then 90-97% busy for 2 s.
- **The runner** gives eight cores to a timed test that keeps over three busy, since P5 is judged only where cores are to spare. The test's limits, load and seed are the same.
- **Measured:** An `ADD COLUMN` took about 1.2 s of processor time, spread thinly over routers and backends. The test's load and move take over three cores without it. The longest stalls came where a migration of a moving table met a flip, whose new backends add as much again.
- **Fix, in part:** After an `ALTER TABLE` of plain tables, a statement stays prepared and described unless its text has one of their names. A write no longer waits for that catalog just because its table has a trigger or children.
- **Still open:** That has not mended the test on five cores. In alternate runs beside other work, the slowest checkout took 4.3, 2.7 and 1.0 s before, and 2.4, 2.2 and 2.6 s after. One more took 3.2 s. On eight cores it took 0.6 and 0.7 s.
  Every router still links the whole catalog, analyses its statements, and reads hot tables' definitions anew. [A later trace](../felt-migrations.md) has the rest.
- **Wrong guess:** That preparing anew was most of the cost.
- **Test:** `test/finds/sale/migration-costs-other-tables.py`. `writes-wait-for-a-slow-catalog.py` holds the catalog back after a `CREATE TABLE`.
- **Cost:** None.
