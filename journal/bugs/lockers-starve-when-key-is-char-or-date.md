# Lockers starve when key is char or date

- **Found by:** An outside test of a sale, run by a model.
- **How it showed:** They were served in no order, and some waited 9 s.
- **Cause:** The router cannot name such a row, so it skipped the queue.
- **Fix:** They queue under the key as they spell it. That name is no row's, so to batches they are still foreigners. The same goes for another unique
  key.
  A holder no longer waits in the store behind slow ones, where it could pass one that had yet to wake.
- **Test:** `test/finds/sale/lockers-starve-when-key-is-char-or-date.py`.
- **Cost:** Clients that spell one key differently stand in different lines.
