# Ids showed out of order beside dynamic SQL that was older than the sale

- **Found by:** Reading, after [the fix for computed locks](ids-out-of-order-after-dynamic-lock-in-another-store.md).
- **How it showed:** A function, a block that commits, or a cursor begins before a table's first ticket. It then locks a hot row by a computed text, and commits a later id ahead of an open checkout.
- **Cause:** Dynamic SQL becomes an outsider only in a store that already has a mark, and the mark waited only for statements whose plans name the table.
- **Fix:** Until such a transaction ends, the queue's watch is not set, so every stranger in a row's `xmax` counts as a rival. Noting it at its commit would have missed the block that commits by itself.
- **Cost:** If it lasts long, the sale's first orders wait 1 s, and until its end a foreign key's check of a hot row can fail an order that has been shown an id.
- **Test:** `test/finds/hot/ids-out-of-order-after-dynamic-lock-older-than-the-sale.py`.
