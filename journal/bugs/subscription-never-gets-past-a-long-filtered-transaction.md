# A subscription never got past a long silence

- **Found by:** An outside test, run by a model.
- **How it showed:** It gave up after 10 s, and its sender began again.
- **Cause:** The standbys' `wal_receiver_timeout` held for subscriptions too. So did their retry of 50 ms.
- **Fix:** A node goes back to PostgreSQL's defaults when it is promoted.
- **Test:** `clients/subscription-never-gets-past-a-long-filtered-transaction.py`.
