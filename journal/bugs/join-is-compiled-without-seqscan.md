# A join was compiled when sequential scans were off

- **Found by:** An outside test of d156896f.
- **Showed as:** With `enable_seqscan = off`, a join of 300 rows took 20 s. A narrower one took 1.7 s here.
- **Cause:** A fetch of a whole table must scan it. Before PostgreSQL 18 that plan then costs 10^10, so it is compiled and optimized.
- **Fix:** A join's own queries run with `jit` off, if the session may have such a setting. The client's statement keeps its own. That join takes 0.03 s.
- **Cost:** Two small statements in each pipeline of a join whose transaction has run `SET`.
- **Test:** `test/finds/sql/join-is-compiled-without-seqscan.py`
