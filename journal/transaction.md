# Where do a router's rules live, so that a new path cannot forget one?

At 5b436f2 one type, `session`, had 481 methods and every field. Any of them could touch a connection, a barrier's ticket, the fence or the
unsent output. The rules were kept by habit: a path that truncated the output had to argue that nothing had been sent, and a new flag of a
plan was on every shortcut until someone added it to three lists of what to deny.

## Options

| Option | Verdict |
| --- | --- |
| Only give the methods other receivers | No boundary: Go hides nothing within a package. Used only for the mechanisms. |
| A package for every mechanism | Not done. Deferral and the executor call each other, and both work on `request`. Each would need an interface about as wide as the other type. |
| A package for the transaction, with a generic participant that carries the router's notes | Rejected: a type parameter in every signature, for eight fields. The router keeps them by the store's index. |
| A package for the transaction, which calls back through an interface | Chosen. |
| Run batches in that transaction too | Rejected. A batch has no statement to route, no settings to replay and nobody to cancel it, and it passes its fence in one call. It shares what it needs: the process's committer and barrier. |

## What there is now

| Piece | What the compiler or a test holds |
| --- | --- |
| `router/txn` | Tickets, epochs, guards, entered groups, receipts and a participant's progress are private. The linter keeps the barrier, cuts and receipts out of the rest of the router. |
| `router/reply` | An answer is taken back through a mark, which knows whether anything has been sent since. |
| `router/strategy` | One pure function gives a statement's strategy and the reason, and another a commit's path. Their tests are tables. |
| `analyze.Traits` | Each shortcut lists what it allows. A flag without a trait fails a test. |
| The mechanisms' types | `session` kept 90 methods. A mechanism reaches another only through a field, so `newSession` shows the whole graph. |

The choice of a strategy cannot be made once. A statement's stores are known only after it is routed, and three strategies are tries that can
still decline. So `Choose` is asked again with what has been learnt. Whether a statement can be deferred is known only from its rehearsal, and stays with `deferral`.

## Cost

No round trip was added. The router's heap allocations for each transaction, at 5b436f2 and at e55b867, in four alternating runs of `pgbench -M prepared -c 4`
through one router to two stores:

| Transaction | Before | After |
| --- | --- | --- |
| A read by key | 15.7-17.0 | 15.4-16.5 |
| A read and an update in one store | 70-82 | 72-80 |
| An insert and an update in two stores | 293-301 | 301-306 |

The counts include the router's background work. A two-phase commit makes a few more closures than it did. The machine was busy, and CPU time varied by up to 80% between runs of
one build, so it shows no difference either way.

## What it turned up

- A statement that was found to fail, and then succeeded, cut the output at an offset from before its holes were filled. That could cut a message in two. It was found by reading. `TestStatementThatFailsToFailLeavesEarlierAnswersWhole` shows it.
- Turning lists of what to deny into lists of what to allow showed what had been allowed by omission. An insert that could change settings, or that returned a rule's rows,
  could run ahead of the barrier and so run twice. These now pass the barrier first.
- The readers of a two-phase commit and of a batch were ended by two nearly equal functions. One gave the connections back early, and now both do.
- On a very busy machine, a differential test got `40001` for a division by zero in a join. Its optimistic read had failed only because two other transactions had ended in
  the store, and the error had taken the transaction with it. Such a statement now runs under a savepoint: two more commands in its pipelines, and no round trip. Their CPU was not measured.

## What is left

A participant still lends its connection, so that callers can queue statements and note what they leave there. Pinned connections outlast
transactions, and the session uses them directly, as it does to read settings back after a commit. `sessionState` is still wide, and the
executor and four mechanisms depend on each other both ways.
