# Sizes were zero with all identifiers quoted

- **Found by** an outside test of clients, run by a model.
- **How it showed.** Under `quote_all_identifiers`, a moved table had its placeholder's size and statistics.
- **Cause.** Its name was matched as text, which only one side quoted.
- **Fix.** The functions that print it turn the setting off.
- **Test.** `test/finds/sql/sizes-are-zero-with-all-identifiers-quoted.py`.
- **Cost.** None.
