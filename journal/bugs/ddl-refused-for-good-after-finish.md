# Ddl refused for good after finish

- **Found by:** An outside test of the core, run by a model.
- **How it showed:** It refused DDL with `0A000` on every try.
- **Cause:** A router rests on the stores that it does not use, and judged DDL by what it last heard from them.
- **Fix:** It wakes every store before a transaction's first DDL.
- **Test:** `test/finds/core/ddl-refused-for-good-after-finish.py`.
- **Cost:** None.
