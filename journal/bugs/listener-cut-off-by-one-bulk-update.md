# One bulk update cut a listener off

- **Found by** an outside test of clients, run by a model.
- **How it showed.** FATAL 54000 after 13,929 of 50,000 notifications.
- **Cause.** Only 8 MiB could wait for a session.
- **Fix.** The limit is 256 MiB, shared between the sessions that wait for the same notifications, and is in the manual.
- **Test.** `test/finds/clients/listener-cut-off-by-one-bulk-update.py`.
- **Cost.** A router can hold that much more.
