# Lockers starve when key is char or date

- **Found by:** An outside test of a sale, run by a model.
- **How it showed:** They were served in no order, and some waited 9 s.
- **Cause:** The router cannot name such a row, so it skipped the queue.
- **Fix:** They queue under the key as they spell it. That name is no row's, so to batches they are still foreigners. The same goes for another unique
  key.
  A second holder waits in the store only once the first has reported its lock. It used to allow the first 15 ms for that, and one run served
  twelve clients in the order 0, 2, 1, 3. That run left no trace, so a late start of client 1 is not ruled out. The queue's transcript `slow_holders_keep_their_order` has the race.
- **Test:** `test/finds/sale/lockers-starve-when-key-is-char-or-date.py`.
- **Cost:** Clients that spell one key differently stand in different lines.
