# A new password gave open sessions endless `40001` in a sale

- **Found by:** An outside test of d156896f.
- **Showed as:** Each checkout failed on every retry, so no pool logged in again.
- **Cause:** A batch logs in with its first member's keys, and its failure to was taken for a statement's.
- **Fix:** That session ends with `28P01`, as it does when its own router needs a new connection.
- **Cost:** None.
- **Test:** `test/finds/hot/new-password-gives-a-sale-endless-40001.py`
