# Removing cleave still deadlocked on a busy machine

- **Found by** an outside run of `removal-deadlocks-with-the-applications.py` on busy cores, in which two checkouts and the removal got `40P01`. Its logs were not kept.
- **Tried.** It did not recur in 20 runs on overloaded cores, on PostgreSQL 15 and 18, nor in over 30 removals whose backends were paused at random.
- **Cause, by elimination.** Each step of `cleave.let_go` locks one of the application's tables, so it closes no cycle. Dropping a trigger makes every connection plan anew, so no old plan is left either.
  That leaves a trigger that appears after the last step. A backend finishes its statement though its client has stopped, and on starved cores the coordinator calls `cleave.watch_inserts` late and slowly.
  The drop of the schema waits for that statement, and then locks all its tables at once. Forcing that order gives the `40P01`, but nothing proves that the outside run took it.
- **Fix.** When it finds nothing more, `cleave.let_go` takes the lock that all who add triggers share, looks again, and keeps it until the schema is dropped.
  Taking it at each step would let an application's DDL starve the removal.
- **Test.** `test/finds/backup/removal-deadlocks-after-a-stopped-coordinators-last-statement.py`.
