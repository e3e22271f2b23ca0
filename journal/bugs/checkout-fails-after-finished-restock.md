# Checkout fails after a finished restock

- **Found by:** An outside test of drivers, run by a model.
- **How it showed:** A lone client got `40001` at `COMMIT`.
- **Cause:** A ticket vouched for the version that the last batch had left, so an earlier write outside the queue counted as a later one.
- **Fix:** A row with no batch or ticket is looked at again before a ticket is issued.
- **Test:** `test/finds/hot/checkout-fails-after-finished-restock.py`, and the transcript `an_earlier_foreigner_passes_no_ticket`.
- **Cost:** One more round trip for a ticket on an idle row.
