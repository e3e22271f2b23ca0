# DDL in steps was reported as committed while a store was down

- **Found by** an outside test of stores, run by a model.
- **How it showed.** A unique index was said to be committed and was invalid. A concurrent detach was done in the owner alone.
- **Cause.** The statement committed store by store, and did not first see that all were up.
- **Fix.** The router sees that all seeded stores are up before it begins, and counts the statement as committed only after the last of them. A store that is lost in between gives 08007 with the outcome unknown.
- **Test.** `test/finds/stores/unique-index-reported-as-committed-is-invalid.py`, which fails at 4c74281.
- **Cost.** None.
