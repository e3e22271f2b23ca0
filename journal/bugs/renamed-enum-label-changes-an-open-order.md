# A renamed label changed an open order

- **Found by:** An outside test of these fixes, run by a model.
- **How it showed:** An order was stored with another member of an enum than it had inserted.
- **Cause:** Such a value travels as its label, and a table's digest left labels out.
- **Fix:** The digest has them, and a change of an enum through a router waits for the open orders.
- **Cost:** `ALTER TYPE` waits up to 1.3 s in a sale. A direct client's change fails the open orders, and can still slip in between a batch's check and its copy, since it locks no table.
- **Test:** `test/finds/hot/renamed-enum-label-changes-an-open-order.py`.
