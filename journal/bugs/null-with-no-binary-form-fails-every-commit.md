# A null of a type with no binary form failed every commit of a sale

- **Found by:** An outside test of d156896f.
- **Showed as:** `40001` on every try, for an insert that left an `ean13` column null.
- **Cause:** Deferred rows travel in binary, and PostgreSQL looks up a type's receive function even for a null.
- **Fix:** An insert into a table with such a column is not deferred. [Any like failure](vacuum-fails-every-checkout-of-a-sale.md) now ends by itself.
- **Cost:** That insert runs at once.
- **Test:** `test/finds/hot/null-with-no-binary-form-fails-every-commit.py`
