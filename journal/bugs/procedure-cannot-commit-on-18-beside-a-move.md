# On PostgreSQL 18, a procedure that read a moving table could not commit

- **Found by** a run of the router's tests on 18.
- **How it showed.** `CALL` got 2D000.
- **Cause.** There a procedure commits only if it comes first in its pipeline. The router sent what precedes it in a pipeline of its own, but then queued the guard of its reads a second time.
- **Fix.** Nothing is queued twice.
- **Test.** "code that no statement shows" in `TestSessionsKeepTheirOwnState`, with `CLEAVE_PG_BIN` at 18.
- **Cost.** None.
