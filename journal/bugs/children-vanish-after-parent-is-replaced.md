# Children vanish after parent is replaced

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** A sum over two lines found none.
- **Cause:** No stored row was taken to refer to a pending one, which is false under a deferred key.
- **Fix:** Only a transaction that has written no store is answered from its pending rows.
- **Test:** `test/finds/hot/children-vanish-after-parent-is-replaced.py`.
- **Cost:** Any other runs them first.
