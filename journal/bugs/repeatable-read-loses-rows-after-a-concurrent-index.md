# A report missed rows of its snapshot after a concurrent index build

- **Found by:** An outside test of d156896f. 19 of 90 `REPEATABLE READ` reports were wrong, where 6b39bc26 got none of 94 wrong.
- **Showed as:** A row that was deleted after the snapshot was found by a scan, and not by the index.
- **Cause:** The builder lists those who hold older snapshots once. That list had the cut's exporter, which ends as soon as its readers have imported. Joins and a router's second export had the same gap, for a shorter time.
- **Fix:** [Every import is confirmed](../shared-cuts.md#concurrent-index-builds) by the store.
- **Cost:** One query in each import's pipeline, and a transaction id for each export. A transaction gets `40001` if it comes to a store where a build reached its last wait in the 100 ms after the cut. A join starts over.
- **Test:** `test/finds/core/repeatable-read-loses-rows-after-a-concurrent-index.py`, and `models/index_build.pml`
