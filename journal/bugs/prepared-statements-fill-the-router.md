# Prepared statements fill the router

- **Found by:** A search for whatever else a router keeps without a bound.
- **Showed as:** A client that never closes its statements grew the router for all clients.
- **Cause:** Nothing counted them.
- **Fix:** They share 256 MiB, in which equal texts count once. A session may always keep 4 MiB. See [memory](../memory.md).
- **Cost:** `53200` beyond that, where one PostgreSQL would have grown that client's backend.
- **Test:** `test/finds/limits/prepared-statements-fill-the-router.py`
