# A detach left orphans of a NOT VALID key

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** `DETACH PARTITION` succeeded where PostgreSQL gives 23503.
- **Cause.** Only valid keys were checked again.
- **Fix.** All are. The orphans that such a key had beforehand are listed first, and do not count.
- **Test.** `test/finds/sql/orphan-after-detach-under-not-valid-key.py`; a case of `TestSchemaChangesMatchPostgreSQL`.
- **Cost.** Two passes over the children's keys. Inside a function such a detach is refused.
