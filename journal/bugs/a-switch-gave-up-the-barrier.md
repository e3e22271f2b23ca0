# A documented switch gave up P6, and direct clients have no barrier (N32)

- **Found by** reading the project's own records.
- **How it showed.** A session with `cleave.barrier = off` could see half of a cross-store commit. So can a direct client.
- **Fix.** The switch has no effect. It is still accepted, so programs that set it keep working.
- **Test.** `TestReadShowsNoCommitWithoutAnEarlierOne`.
- **Cost.** Those sessions wait for barriers like any other.
- **Still open.** `test/finds/record/direct-client-sees-half-a-commit.py`. No fix was built. A store cannot ask a decider, and the read guard runs only when a query is planned.
  It could refuse every direct read of a crossed table, but a team reads its own store that way.
- **Why no order of steps helps.** Two servers cannot show a commit at one instant, and whoever tells the second can die first. So the second must make its reader wait or fail from `PREPARE` on.
  In stock PostgreSQL, all that stops a superuser's `SELECT` with a cached plan is `ACCESS EXCLUSIVE` on its table. Each participant would have to take that before it prepares, and two open writers of one table would then always deadlock.
  Making each read plan anew, so that a guard runs, takes a commit that invalidates plans after every read. So the choice is between this window and no direct reads.
- **Read again.** A row security policy also runs under a cached plan. But it binds no superuser, PostgreSQL refuses `COPY FROM` under it, and it runs after the snapshot, so it could only fail the read.
  It cannot ask the decider, so it would fail every read that meets a prepared participant, which under load is most. The argument holds.
