# One holder of a stanza, and proof of a backup

## The problem

pgBackRest counts on one lock for a stanza. `backup` and `expire` remove any folder that `backup.info` does not list, and a running backup writes on, makes its folder again and ends well.
Each node has a lock of its own. So a switchover in a backup, or a nightly `expire` on a standby, gave confirmed points that did not restore. Two outside tests showed it, and
`removeExpiredBackup` and `backupResumeFind` in pgBackRest's source say why.

## Options

| Option | Verdict |
| --- | --- |
| A lock folder on shared storage | An object store has none, and a paused holder would stop all backups. |
| A lock in etcd or in the store | It is the term again, and stops a paused process no better. |
| Rely on 2.59, which spares a running backup | It knows one by a file that `--no-resume` does not write in time, and Debian has 2.45. |
| **Only the primary backs up and expires, until its term ends** | Chosen, to save time. It is not enough: the process may be paused, and a plain `pgbackrest expire` passes no guard. |
| `pgbackrest verify` before a point | It reads every byte. |
| Prove a backup once, and annotate it | The damage can come later, and `annotate` rewrites `backup.info`. |
| **Compare the manifest with a listing, for each point** | Chosen, for safety. It costs one file and a listing of at most two backups, for each store and repository. Backups by blocks add their earlier ones. |

Backups run with `--no-expire-auto`. The primary expires only after it has seen the new one whole and without bad pages, or a deposed primary's hollow backup would push a good one out of retention.
A separate `expire` ignores the option `expire-auto`, so that is read from `pgbackrest help`. [One way to expire](expiry.md) has what must hold before anything goes.

## An expire that wakes

An `expire` whose machine is paused after it has read `backup.info` removes its successor's backups, if it wakes before its supervisor ends it. It keeps the backups that it knew, and all the log after them.
So points were lost if those had expired meanwhile, or the log had a gap.

| Option | Verdict |
| --- | --- |
| A fence in the repository | Nothing is read or written between its listing and its removals. |
| A timer that kills it, and a successor that waits that out | A paused machine's clock may stop too. |
| Note each expiry in the store, and expire nothing while an earlier one may live | A machine that never returns would stop all expiry, and a gap still loses points. |
| Remove only what is older than this primary's own backup | A primary that is cut off can take a backup that is newer than its successor's. |
| **`expire --dry-run`, a replicated write, and then `repo-rm` of what it named** | Chosen. The write shows that there was no successor when the list was made, so nothing on it is a successor's, however late it goes. |

It goes by the text of a log, in which a line that is not understood leaves its files. The log goes by the ranges that the dry run keeps, since it names only the last of several folders that it would remove.

## Two repositories

| A point is confirmed once | Verdict |
| --- | --- |
| Any has it | The second is there for the loss of the first, and would then lack confirmed points. |
| **Every one has it** | Chosen. Adding a repository stops points until it has a backup. PostgreSQL's archiver already waits for all of them. |

An external store's owner may back up to one only, so one is enough there.

## A segment with two writers

pgBackRest's draft is the final name and `.pgbackrest.tmp`, opened with `O_TRUNC`. An old primary's push that opens it during its successor's holds the final file for as long as it lives.

| Option | Verdict |
| --- | --- |
| Read back, or push twice | The old push can write after any reading, and open during either push. |
| Another compression | It gives another draft, but `archive-push` refuses two files of one segment for ever, and there are too few kinds to give each term its own. |
| A buffer as large as a segment, so that there is one `write` | A machine can die within that. |
| An alarm that ends a push, and a successor that waits it out | Every failover would stop points for that long, and a paused machine's clock stops too. |
| **A spare copy, named after the term** | Chosen. It has one writer, and expires with its segment. It is made only with a cipher, and only for segments of earlier terms. |
