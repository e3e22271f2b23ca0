# Text was converted twice in a statement with many values

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** Under `LATIN1`, `Zoë` was stored as `ZoÃ«`.
- **Cause.** Constants that the router had converted became parameters, which the store converted again.
- **Fix.** In a converted statement only ASCII constants become parameters.
- **Test.** `test/finds/sql/latin1-text-garbled-in-statement-with-many-values.py`.
- **Cost.** None.
