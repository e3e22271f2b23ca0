# INSERT ... SELECT DISTINCT stored duplicates

- **Found by** an outside test of SQL and sessions, run by a model.
- **How it showed.** A customer was billed twice.
- **Cause.** A default that reads the time was written into the query's own list. One that also draws a number defeated `DISTINCT`, its name could take over `ORDER BY`, and `(row).*` counted as one value.
- **Fix.** Only an `INSERT` that may run in the first store has defaults written in; the other stores are told the time. And only defaults of built-in types and functions with one value for the statement are, under a name of their own, and not beside `DISTINCT` or `.*`.
- **Test.** `test/finds/sql/insert-select-distinct-stores-duplicates.py`.
- **Cost.** An insert into the first store with any other such default needs that store's time, as a trigger does.
