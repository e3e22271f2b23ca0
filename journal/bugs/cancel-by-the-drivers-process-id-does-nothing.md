# A cancel by the driver's process id did nothing

- **Found by** an outside test of clients, run by a model.
- **How it showed.** `pg_cancel_backend` gave false, and the write committed.
- **Cause.** The id was a counter that nothing mapped back.
- **Fix.** It is now above every store's and names its router. Any router passes a signal on, logged in as the caller, and PostgreSQL's rule for who may send it applies.
- **Test.** `test/finds/clients/cancel-by-the-drivers-process-id-does-nothing.py`, and "signals" in `TestSessionsKeepTheirOwnState`.
