# Old default stored after direct ddl

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** The old default was stored, with no error.
- **Cause:** The router's copy of the default was stale, and the digest left defaults out, since moves rewrite them.
- **Fix:** The digest has every default, of columns and of domains, in a form that a move does not change. The router's own note of such DDL is
  deleted.
- **Test:** `test/finds/hot/old-default-stored-after-direct-ddl.py`.
- **Cost:** Such a checkout gets `40001` until its router has heard of the change. Each batch prints its tables' defaults.
