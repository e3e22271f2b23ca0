# A cancel was lost while a checkout waited to begin

- **Found by:** Cancelling a checkout's first write while its row's holders were far behind.
- **Showed as:** The statement succeeded at the moment of the cancel.
- **Cause:** The cancel ended the wait, and the statement went on as if its turn had come.
- **Fix:** It fails with the cancel's error.
- **Test:** `test/finds/hot/cancel-is-lost-while-a-checkout-waits-to-begin.py`
