# A join showed another tenant's rows

- **Found by** an outside test of the core, run by a model.
- **How it showed.** 34 of 40 sessions did, past row security, where the policies called an `IMMUTABLE` function that read a setting.
- **Cause.** A fetch stays prepared on its pooled connection, with an earlier session's value folded into its plan. Only the store that evaluated the statement discarded its plans.
- **Fix.** Each pipeline of such a statement discards them, in every store.
- **Test.** `test/finds/sql/join-shows-another-tenants-rows.py`.
- **Cost.** Those connections plan everything anew.
