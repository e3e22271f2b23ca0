# An insert that outwaited a delete missed its own parent

- **Found by:** An outside test of d156896f.
- **Showed as:** A false `23503`, for an order that the same transaction had just inserted.
- **Cause:** The rehearsal took the key for a sure duplicate, so the insert ran for the sake of its error, without the deferred order. Whatever error came was passed on.
- **Fix:** Only an error that the row itself causes counts: a bad value, a check, a null or a duplicate. Any other outcome means that the rehearsal was wrong, and gives `40001`.
- **Cost:** That transaction runs again, where PostgreSQL would commit it.
- **Test:** `test/finds/hot/insert-that-outwaits-a-delete-misses-its-own-parent.py`
