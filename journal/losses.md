# Which losses have no fix?

Each of these is reproduced by a script that is expected to fail. One PostgreSQL with a synchronous standby has the first three too. The arguments are here to be checked.

## A commit that shows before a standby has it

It takes a direct client that lowers `synchronous_commit`, or [one whose log is turned down](bugs/quiet-direct-commit-is-read-then-lost.md) and who is signalled, or [any signal in an external store](bugs/signalled-commit-in-an-external-store-is-read.md).
A router's read then shows a row that a failover can lose. No write [outlives such a read](bugs/write-outlives-an-asynchronous-commit-that-it-read.md), and the writer was either warned or had asked not to wait.

A fix must stop the writer, the signal, or the reader.

1. **The writer.** From its flush until its row shows, such a backend makes no system call and runs no SQL. So only code inside the server can hold it, and a store is stock PostgreSQL.
   It could be refused beforehand, but a `SET` fires no trigger, needs no privilege for `synchronous_commit`, and can follow the last write. The same bug's entry has that attempt.
2. **The signal.** `kill` comes from outside the server. A lowered `synchronous_commit` needs none.
3. **The reader.** A snapshot does not say which of its commits are replicated. All that a read can learn is that some log is not, which on a store with writers is always so. It could wait only while such a session exists, but before 17 nothing runs at a login,
   and one that has come and gone leaves no trace by the time of the read. So every read would have to wait for a replicated write that began after it.

That last is a fix, at the price of a round trip to the standbys and two flushes in every read. The lease exists to spare exactly that, so it is not built.

## A direct client of a deposed primary

[It reads the past](bugs/direct-client-reads-a-deposed-primary.md). A primary that is paused learns nothing, and its successor cannot reach it. When it wakes, a backend can answer before the supervisor has run.
So the check would have to be in each statement, against a lease. PostgreSQL runs nothing for each execution of a cached plan, but for row security, which an owner bypasses.
The supervisor could shorten the time for a primary that is only cut off. That would end an operator's sessions just when a store has no majority, and promise nothing. Outside loopback a node admits no direct client unless it is told to.

## Unlogged tables

They are in no log, so no standby has a row of theirs, and PostgreSQL empties them after a crash of one server too. To log them would be to make them ordinary tables, which their owner can do. A planned stop [hands them over](unlogged.md).

## A majority of disks

A commit is acknowledged once two of three disks have it. If those two are lost, nothing in the store knows of it, so the store stops: that is the refusal. `--trust-disk` overrides it, and [another store then keeps its half](bugs/trusted-disk-leaves-half-a-commit.md).
That half has been committed, read and built upon, so it cannot be taken back. To redo the lost one, every store would have to keep the others' changes. A [restore](recovery.md) gives a whole state.
Nor can the halves be listed: only a decider records a commit, and a participant's log is all that knows its part. So the trusted node keeps a file, which `status` reports until an operator deletes it. A store of one that grows has lost nothing, and gets none.
An external store's lossy failover is the same loss, and `cleave check` blocks a move to a store that is set up for one.
