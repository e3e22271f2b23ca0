# A join missed a domain's unnamed operator

- **Found by** the generated comparison of scattered schemas, with seed 910088.
- **How it showed.** `JOIN ... USING` gave 3 rows for 10, where the application had an `=` for the column's domain.
- **Cause.** A fetched value had its base type, unless the statement's text named such an operator or a function.
- **Fix.** It keeps its domain whenever the application has a comparison operator of its own, or a function is called unnamed.
- **Test.** `test/finds/sql/join-misses-a-domains-unnamed-operator.py`.
- **Cost.** In such a database, a fetched value that breaks its domain's `NOT VALID` check is refused.
