# One slow begin costs every later transaction a statement

- **Found by:** CI, in one run of `TestStoresGetTheRecordedTraffic`.
- **How it showed:** A store got an extra `SELECT CURRENT_TIMESTAMP`, in every play until the test gave up.
- **Cause:** If a client paused after `BEGIN`, the router began in the first store ahead of it, and later asked that store for its time. The habit of that kind of transaction noted for good that its time is asked for.
- **Fix:** The habit learns only from a transaction whose time could have come with its first statement.
- **Test:** That test now begins each scenario with a client that pauses.
- **Cost:** None.
