# Moved code stored a pooled connection's id, or missed its own row

- **Found by** reading.
- **How it showed.** A function that searched `pg_stat_activity` anywhere stored its connection's id, and not the session's. One that gave the id to another function for that search found nothing.
- **Cause.** Outside the first store the two ids differ. Each call of `pg_backend_pid()` got one or the other by a guess from the rest of its function, and no guess is right for a value that is both stored and looked up.
- **Fix.** A call gives the connection's id only as an operand of `pid = ...` in a condition over those views, where neither can be seen. Code that calls it and gets at the views' ids in any other way blocks the move, and is refused outside the first store.
- **Rejected.** Following the value through variables and arguments, which is more prediction. Translating the views' ids in each store, which would also change what cleave's own code and operators see.
- **Test.** `test/finds/sql/pid-passed-on-to-the-views.py`.
