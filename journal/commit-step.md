# The commit as a step

Outside tests found a dozen bugs with two causes. The analyzer's guess decided who votes and whether keys are checked, and a miss counted as "did nothing".
And a lone statement committed in its own pipeline, where cancels and the client's code could reach the commit.

## What it is now

- Only a plain read goes in one pipeline. Its last step fails if it has a transaction id. It then runs again as a write, and its plan remembers that.
- Any other lone statement runs inside `BEGIN`, and is committed by the routine that serves `COMMIT`. It still runs again if a failover takes the commit away,
  and it now succeeds if the commit is found, since the router has its results.
- Before a commit, each reader is asked whether it has a transaction id or a new held cursor.
- `cleave.catalog` is -1 during every `COMMIT` and `PREPARE`, which makes key triggers refuse.
- What commits by itself runs with `synchronous_commit` on and that same refusal.

A lone write takes one more round trip, and so does the commit of a block that only read. Neither was timed.

## Options that were dropped

- **Firing all deferred triggers early.** `SET CONSTRAINTS ALL IMMEDIATE` is not what a commit does: a trigger that inserts a child and then its parent passes in
  a commit, and fails under that. So only triggers that may need the router are fired early.
- **A deferred trigger of cleave's that forces the settings last.** It is exact, but costs a write in each commit, and gives the router no turn to check keys.
- **Asking for the id in each statement's pipeline.** That saves the round trip, but every path that sends a statement would have to remember it.
- **A savepoint before a lone read's check**, to go on as a writer without running again. It adds three statements to every point read.

## Wrong guesses

- The first commit step was out of reach of every cancel, so a lone write could not be cancelled in a deferred check. A cancel now reaches one that waits for a lock.
- Every write to a temporary table was sent in the simple protocol, for a rule's rows. That skipped the reading back of `lastval`. It now needs a session that has made such a rule.
- A row lock and a draw give a transaction id too, so the id proves a write only if the participant has neither, or has run something obscure.
