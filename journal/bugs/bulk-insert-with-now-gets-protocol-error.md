# A bulk INSERT with now() got a protocol error

- **Found by:** An outside test of clients, run by a model.
- **Showed as:** `08P01` for 65,535 constants or more.
- **Cause:** The constants became parameters up to the limit, and the time was one more.
- **Fix:** 1,024 parameters are left spare. If the client's own fill them all, the time is written in as a constant.
- **Test:** `test/finds/clients/bulk-insert-with-now-gets-protocol-error.py`
- **Cost:** None.
