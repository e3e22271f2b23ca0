# A client that stalled in a message kept its locks

- **Found by** an outside test of clients, run by a model.
- **How it showed.** `idle_in_transaction_session_timeout` never fired.
- **Cause.** Any byte counted as a message.
- **Fix.** The timer runs until a whole one has come.
- **Test.** `test/finds/clients/client-stalled-in-a-message-keeps-its-locks.py`.
