# Joins broke a session that knew its process id

- **Found by** an outside test of clients, run by a model.
- **How it showed.** One in ten was cut off or hung, with no fault.
- **Cause.** [An earlier fix](direct-cancel-missed-at-a-statements-start.md) put the session's connection to sleep between fetches, while another goroutine could be using it.
- **Fix.** Another connection sleeps for the whole join, so none is shared.
- **Test.** `test/finds/sql/join-after-pg-backend-pid-breaks-its-session.py`.
- **Cost.** Such a join holds a second connection to the first store.
