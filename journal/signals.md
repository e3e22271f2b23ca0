# How is a commit kept from showing when a signal ends its wait for the standbys?

PostgreSQL makes a commit visible as soon as that wait ends, for whatever reason: a cancel, a terminate, or the postmaster's death. We had taken this for a read of
a row that is later lost, which one PostgreSQL also gives (`experiments/held-warning/one-postgres.py`). It is worse with several stores. After one `SIGINT`, a child in another store was
acknowledged, and the failover lost its parent, in every run. On one PostgreSQL the child's commit would have come later in the same log.

Between the signal and the commit's showing, the backend does one thing that another process can hold up: it logs a warning and its detail.

| Option | Verdict |
| --- | --- |
| Guard `pg_cancel_backend` and `pg_terminate_backend` | Released in 0.3.0, and now removed. It took 77 lines of edits to the catalogs of every database, and missed `kill`, a direct client's cancel, and a signal in the instant before the wait. |
| Stop each write to standard error by seccomp, and ask the supervisor | Built: `experiments/held-warning/node.patch`. With the supervisor paused, an ordinary error kept its row locked for 11.5 s. |
| A library that blocks both signals during a commit | Not built. It would be whole, but it is C in every backend, for each major version. |
| A replicated write after each read, or before each write that follows a read elsewhere | Not built. It adds a round trip to ordinary work. |
| Send syslog to a full socket whose filter passes only those two lines, and work them as an airlock's two doors | Built, and it passed. But each passage swapped filters, searched `/proc` for waiters and signalled them, and rested on a sleep. It matched text at offsets that depend on `log_line_prefix`. |
| The same socket with room for one line: a turnstile | **Chosen.** One fixed filter, and nobody is looked for or signalled. |

## The turnstile

The kernel runs a socket's filter before it looks at the queue, so every other line returns at once, whatever the supervisor is doing. The filter matches the *ends* of lines, which no prefix moves.
A backend's first line takes the room, and its second waits. When the supervisor finds the queue full, it notes how far the primary has flushed, waits until a majority has that,
and makes room for one line. Whoever gets a second line in had its first in before that turn began, so its commit is on a majority. It does not matter who gets which turn.

A commit showed 3-42 ms after the standbys were back (twelve tries, on an overloaded machine). Ordinary statements pay nothing but seccomp's check of each system call.

- **The supervisor writes nothing.** The airlock proved replication by a write. But whoever cancels every backend cancels that one too, which would then wait at its own turnstile.
- **A shutdown takes no connections.** Once the postmaster refuses one with `57P03`, it has signalled every backend, so none can answer with what it sees. The turnstile is then left open.
- **Queued lines count against their sender's buffer,** which all backends share, and the kernel checks that before the filter. So each turn also replaces the queue's lines by the supervisor's own.
- **Syslog has no setting for its socket.** A mount namespace would need root. A seccomp filter makes `socket` return 0, which is standard input, and no process stands behind it.
- **A held backend keeps its connection.** A driver cancels what it gives up on, which used to free that. With both standbys down, cleave's own renewals then took two more connections a second,
  and a returning standby would have found none. Now renewals wait while eight are held, and a standby asks for its slot as a WAL sender, which needs none.
- **A wrong guess:** that "terminating connection due to administrator command" was a safe end to match. Every backend logs that as it is ended, the supervisor's own too, and each shutdown hung.

A superuser can still turn a session's log down. Routers undo that in the statement that already precedes each commit, and around a procedure. Translations are switched off, since the filter knows only English.

## The postmaster's death

That way out logs nothing. Backends learn of it when a pipe has no writer left. The supervisor used to be a second writer, which failed if it was killed too. Now that descriptor is sent into a socket that the
backends have inherited, and is never read, so it lasts as long as they do. The price is [a third process](bugs/backends-outlive-postmaster-and-supervisor.md), for backends that lose both parents.

## External stores

cleave does not start these, so it can only keep its foreign keys. Every check but one takes a lock, which makes its store vote in the commit, and that is a replicated write after the read. The exception is a child's probe for its parent.
To make that wait always would cost each checkout a round trip to the standbys, in the commonest set-up. So a lease's renewal notes the oldest running transaction, and only a parent that is not older waits, for a renewal that all such probes share.
A whole snapshot would spare more of them behind a long transaction, but it does not list subtransactions.
