# A pipeline on a reader's connection hung for good

- **Found by** an outside test, run by a model.
- **How it showed.** With megabytes on their way in both directions nothing more passed, and the locks outlasted the client.
- **Cause.** Delivering answers waited for a mutex, whose holder waited for the store to read.
- **Fix.** The repeated report is left out while a message is being sent.
- **Cost.** None.
- **Test.** `clients/pipeline-on-a-readers-connection-hangs-for-good.py`.
