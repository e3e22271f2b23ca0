# A slow subscriber never got a large transaction

- **Found by:** An outside test, run by a model.
- **How it showed:** It was cut off, and began again, without end.
- **Cause:** The standbys' `wal_sender_timeout` of 10 s held for readers too, and a router adds up to 16 MB before a keepalive.
- **Fix:** Standbys bring their own timeout. While a reader takes a backlog, the router repeats its last report.
- **Test:** `clients/slow-subscriber-never-gets-a-large-transaction.py`.
