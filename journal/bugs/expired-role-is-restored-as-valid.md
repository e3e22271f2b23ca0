# An expired role was restored as valid

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** `-infinity` came back as `infinity`.
- **Cause.** `to_char` gives NULL for it.
- **Fix.** Infinite times are written as they are, and others with their era.
- **Test.** `test/finds/operator/expired-role-is-restored-as-valid.py`, which fails at 4c74281.
- **Cost.** None.
