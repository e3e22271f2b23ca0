# Logical messages are out of the hot row's order

- **Found by:** An outside test.
- **Showed as:** Transactions sent a logical message, and then updated a hot row in another store. The feed had the messages in another order than the updates.
- **Cause:** Only a write of a table keeps the update out of a batch, or has the commit pass a barrier. A message is in no table.
- **Fix:** In a store with a feed, a message counts as a write of all tables.
- **Cost:** Such a checkout is a holder. If it writes another store too, the first store's readers pass the barrier. A large object's write counts the same.
- **Test:** `test/finds/hot/logical-messages-are-out-of-the-hot-rows-order.py`
