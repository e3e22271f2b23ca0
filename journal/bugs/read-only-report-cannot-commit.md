# A read-only report that had locked a moved table could not commit

- **Found by:** a tester, by comparison with one PostgreSQL.
- **Showed as:** `25006` at `COMMIT`, if it had also filled a temporary table or notified.
- **Cause:** That store cannot prepare, so it was to insert the decision.
- **Fix:** A transaction that has been read-only throughout, and only holds locks elsewhere, commits those stores first and needs no decision.
- **Cost:** None. One that has also called a function that may write in the other store still gets `25006`.
- **Test:** `clients/read-only-report-cannot-commit.py`
