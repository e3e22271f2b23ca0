# A delete took a row that was inserted after it began

- **Found by** an outside test of SQL across stores, run by a model.
- **How it showed.** A new cart with an item was deleted as empty, because it had the key or the values of an old one.
- **Cause.** The final statement knew the rows of the cut by key or by value.
- **Fix.** The fetch of a target returns each row's place. A live row counts if it is at such a place, or `currtid2` leads from there to it; otherwise the statement gets 40001. The fetch's cursor stays open until the statement ends, so that pruning cannot cut that chain. Failing for any changed version was simpler, and would have failed every update of a contended row. Values are compared exactly, whatever `extra_float_digits` is.
- **Test.** `test/finds/sql/delete-takes-row-inserted-after-it-began.py`; `TestWriteAfterItsCut`.
- **Cost.** About 20 bytes more for each fetched target row. Views have [a fix of their own](replaced-row-is-taken-through-view.md).
