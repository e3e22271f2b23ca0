# A failover lost a subscription's rows

- **Found by:** An outside test of clients, run by a model.
- **How it showed:** Rows that a router had shown, and that the publisher had been told were saved, were gone after the primary's loss.
- **Cause:** A subscription's worker overrides the server's `synchronous_commit` with its own, which is `off` by default.
- **Fix:** A store sets it to `on` in `pg_subscription`, in the transaction of any DDL on one, and when cleave is installed or upgraded.
- **Test:** `test/finds/clients/subscribed-rows-are-read-then-lost.py`.
- **Cost:** The worker waits for the standbys once for each of the publisher's transactions.
