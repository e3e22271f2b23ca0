# A function's SET ROLE was lost under a local role

- **Found by** an outside test of the fixes, run by a model.
- **How it showed.** After a local role and a `set_config` in another store, the session had its login's role after `COMMIT`.
- **Cause.** The other store ended with the value that it had shown in mid-transaction, which the router took for a lasting change. It was only the old value coming back.
- **Fix.** Where that can be so, the router goes by what the statement's code can set, and for how long. If that leaves it open, the session ends with `57P02`, since no store shows a value that a local one hides.
- **Also found.** A function's `RESET` lost to an earlier change in another store, since the query after the commit did not ask for it.
- **Test.** `functions-role-is-lost-under-a-local-one.py` and the random `settings-last-as-on-one-postgresql.py`, in `test/finds/sql`.
- **Cost.** None.
- **What the fix broke.** A `true` inside `set_config`'s value was taken for its last argument, as an outside test showed (`nested-true-makes-a-lasting-setting-look-local.py`). Parentheses are now counted.
