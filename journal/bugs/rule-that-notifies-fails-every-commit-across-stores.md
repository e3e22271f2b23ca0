# A rule that notifies failed every commit across stores

- **Found by:** An outside test.
- **Showed as:** After a flip, each transaction that wrote such a table and the first store got `0A000` at `COMMIT`.
- **Cause:** The plan did not show the rule's `NOTIFY`, so its store was prepared where it should decide.
- **Fix:** The catalog notes that of a rule.
- **Cost:** None.
- **Test:** `test/finds/core/rule-that-notifies-fails-every-commit-across-stores.py`
