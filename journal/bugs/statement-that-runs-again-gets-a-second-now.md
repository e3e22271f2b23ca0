# Statement that runs again gets a second now

- **Found by:** An outside record of clients under faults, run by a model.
- **How it showed:** A transaction stored two times if the router ran its first statement again, as after a failover or a new mark.
- **Cause:** The router kept the time of the try that it had undone, while the next try read its new transaction's own.
- **Fix:** A time that nothing has used goes with its participant. One that has been used is given to the next try.
- **Test:** `hot/statement-that-runs-again-gets-a-second-now.py`.
- **Cost:** None.
