# Dynamic SQL that negated its own process id missed other sessions

- **Found by** a test of the latest fixes, run by a model.
- **How it showed.** `NOT (state = 'active' AND pid = pg_backend_pid())` beside a moved table counted only that store's sessions. An audit trigger with an unrelated `OR` was refused.
- **Cause.** The store judged the text without its parentheses, strings or line comments being told apart.
- **Fix.** It [judges each subquery by itself](../dynamic-reads.md#sessions-and-counters), and takes only a whole operand of `AND` for a tie.
- **Test.** `test/finds/sql/dynamic-sql-that-negates-its-own-pid-misses-sessions.py`.
