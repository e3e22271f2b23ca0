# A delete took all rows when two schemas had its table's name

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** A `DELETE` of 3 rows of `live.orders`, with `EXISTS` over `archive.orders`, removed all 10.
- **Cause.** The rewriter cut the schema off each column reference, so the condition compared a table with itself.
- **Fix.** Tables that share a name get aliases, if the statement always uses that name with a schema. Any reference that would still change its meaning is refused.
- **Test.** `test/finds/sql/delete-hits-all-rows-of-same-named-tables.py`; cases of `TestChosenStatements`; `TestRandomForms`.
- **Cost.** A statement that mixes bare and qualified uses of a clashing name gets 0A000.
