# A join read the previous tenant's rows

- **Found by** an outside test of access, run by a model.
- **How it showed.** A statement that set the tenant in a CTE got the rows of the one before.
- **Cause.** The fetches run before the statement does.
- **Fix.** `set_config` is refused in a statement that spans stores, except in its own select list. So is a function that changes settings, where a table has row security or is a view.
- **Test.** `test/finds/access/join-reads-rows-of-previous-tenant.py`; cases of `TestChosenStatements`.
- **Cost.** Those statements get 0A000.
