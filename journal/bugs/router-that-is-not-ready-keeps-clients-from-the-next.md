# A router that was not ready kept clients from the next

- **Found by** an outside test, run by a model.
- **How it showed.** One that started while the first store was down ended logins with a code after which libpq tries no other host.
- **Cause.** Only two of its reasons not to be ready gave `57P03`.
- **Fix.** Any failed look-up does while it is not ready. From 3 s after its start, a router with no schema and no first store says so at once.
- **Cost.** Logins to a lone router no longer wait 10 s for that store.
- **Test.** `clients/router-that-is-not-ready-keeps-clients-from-the-next.py`.
