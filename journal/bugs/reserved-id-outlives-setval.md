# Reserved id outlives setval

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** After a `setval`, two invoices had one number. With none, an invoice had a lower number than the one that it refers to.
- **Cause:** A ticket brought all the ids that its kind usually needs.
- **Fix:** [Each id is drawn at its statement](../resolved.md#ids-drawn-ahead), and comes with the number of the store's last disturbance, so a `TRUNCATE` or `ALTER SEQUENCE` just after the draw fails the order too.
- **Cost:** A trip to the coordinator for each later insert of an order that has been shown an id. One that is shown an id between two hot updates is a holder.
- **Test:** `test/finds/hot/reserved-id-outlives-setval.py`.
