# Every process reported every role's gauges

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** Two alerts fired for good in a healthy cluster, and one never did.
- **Cause.** Gauges were registered when their packages were loaded.
- **Fix.** Each role registers its own when it runs.
- **Test.** `test/finds/tools/every-process-reports-every-roles-gauges.py`, which fails at 4c74281.
- **Cost.** None.
