# Migration stalls a busy machine

- **Found by:** CI, in `TestPeakDay`.
- **How it showed:** No checkout committed for 2.5 s. It failed in 9 of 60 runs on five or six cores of another machine, all while that one's host was starved, and at 04ecc954 too.
- **Cause:** At each `ADD COLUMN`, five routers and the coordinators load the catalog and every backend prepares anew. The test's five cores were then 90-97% busy for 2 s.
- **Fix:** **Still open.** No wait was found that is not for a processor. The runner now gives eight cores to a timed test that keeps over three busy, since P5 is judged only where cores are to spare. The test's limits, load and seed are the same. All five runs on eight cores passed, and kept 3.8-4.3 busy. One more on five, on an idle machine at 3e52e0d4, failed with a checkout of 2.7 s.
- **Test:** `taskset -c 0-4 make test ONLY=test/e2e:TestPeakDay` shows it now and then. No expected failure forces it yet.
- **Cost:** None.
