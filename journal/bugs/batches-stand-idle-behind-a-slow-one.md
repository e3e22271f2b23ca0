# Batches timed out at a round trip of 200 ms

- **Found by:** The project's own records, through a proxy that delayed all traffic to the stores.
- **How it showed:** An overloaded sale gave `40001` to 6,179 orders whose batches kept failing. At 100 orders/s none failed, but the slowest took 4.6 s.
- **Cause:** Four batches queued for a step of 200 ms, so the last stood idle for over the 0.5 s after which a store ends it. Its connection took over a second to replace, and batches failed for want of one meanwhile.
- **Fix:** Once that step has taken over 120 ms, only two batches are under way at a time. The slowest order at 100 a second then took 1.0 s.
- **Test:** The transcript `a_slow_store_gets_fewer_batches`.
- **Cost:** After one slow step, the next batch may start later.
- **What failed:** Going by the mean of the steps. That took four of them to rise, by when the connections were lost.
