# No move from a managed to an external store

- **Found by** an outside test of the stores, run by a model.
- **How it showed.** `invalid value for parameter "lc_messages"`.
- **Cause.** An empty `lc_messages` is valid only as the built-in default.
- **Fix.** It counts as `C`.
- **Test.** `test/finds/stores/no-move-from-managed-to-external-store.py`, which fails at 4c74281.
- **Cost.** None.
