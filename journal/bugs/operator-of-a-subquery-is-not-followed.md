# A subquery's operator and a target's subscript were not followed

- **Found by:** A lead from an outside test of clients and SQL, run by a model.
- **How it showed:** A setting that their function had made was not seen in other stores.
- **Cause:** The analysis skipped the operator of `op ANY (subquery)` and of `ORDER BY ... USING`, and the left side of an assignment.
- **Fix:** It follows them.
- **Test:** `TestOperatorsOutsideExpressionsAreFollowed` and `TestBodiesAreParsedWithoutACatalog`.
- **Cost:** None.
