# A partitioned table's check with `CURRENT_DATE` got every checkout refused

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** `0A000` after the flip, beside a trigger with `CURRENT_TIMESTAMP` in the first store.
- **Cause.** The stores did not replace keywords in such checks, nor in rules (N80), so both stores' own times were needed.
- **Fix.** They now do.
- **Left.** `cleave check` does not name the [rarer places](../../docs/sessions.md#time) where a keyword stays.
- **Test.** `sql/check-passes-a-flip-after-which-every-checkout-is-refused.py`, `sql/keywords-in-partitions-checks-and-rules-follow-migrations.py` and `core/keyword-in-a-moved-rule-gets-40001.py`, in `test/finds`.
- **Cost.** None.
