# A lost coordinator takes the snapshots of REPEATABLE READ with it

- **Found by:** Killing the coordinators between a transaction's first and second store, with two routers and busy stores.
- **Showed as:** `40001` for a transaction that had only read, with any driver. The last release served it.
- **Cause:** A coordinator had come to take those cuts, and its connections kept the snapshots. A transaction imports each when it comes to that store, or after 100 ms.
- **Fix:** Up to four routers each export the snapshots again at once, on connections of their own. If that fails, the transaction takes its own cut. It costs a round trip for each shared cut, outside the gates, which was not timed. From five routers on the coordinator still keeps them, to spare the stores' connections.
- **Test:** `test/finds/sql/lost-coordinator-takes-repeatable-reads-snapshots.py`
