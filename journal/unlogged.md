# How do unlogged tables outlive their primary's restart?

One PostgreSQL keeps them over a clean restart. In a store, `SIGTERM` to the primary elects a standby, which has none of their rows.

| Option | Verdict |
| --- | --- |
| `ALTER TABLE ... SET LOGGED` before the stop | Run by hand. It shut a table of 377 MB for 6.6 s, and changed the application's schema in one store, which blocked flips. |
| The standbys wait for the old primary to return | Not built. With no limit, a retired machine stops the store for good. With one, a reboot both stalls the store and loses the rows. |
| The winner copies the files from the old primary | **Chosen.** The node may stay away, and the schema is untouched. |

The files hold transaction ids, so they are good only with the very log that they were written with. The old primary therefore finishes its shutdown,
and keeps the standbys patient until a quorum has its last record. It serves only a winner whose log ends there. The winner hides the init forks
for its promotion, as a restarting store of one does. It first takes a restartpoint, because PostgreSQL panics if a file that it must flush is missing.
Whatever goes wrong, the tables are all kept or all emptied.

A backend that ignores the shutdown holds the store up, as it would one PostgreSQL. To cut that short would lose the rows.
If the standbys lack the last record, they used to elect one of their own after 30 s, which emptied the tables. Now no vote is cast without a node that is handing over.
If its log is the longest it wins, serves again, and retries. To send the winner the log's end with the files would save that round, but needs a second way to copy the log.

A first draft let any restarted node offer its files if it had shut down cleanly. A quick restart would then have cost a store with no unlogged
table that restartpoint, so the node notes on its disk that it has something to offer.

We had assumed that the files alone were enough. [A GiST index also needs a counter](bugs/unlogged-gist-index-hangs-after-a-restart.md).

## Backends that wait for standbys

A backend that drops its temporary tables as it ends waits for the standbys, and ignores signals. If they have gone, the postmaster never asks for the shutdown's checkpoint.

| Option | Verdict |
| --- | --- |
| Clear `synchronous_standby_names`, or have the supervisor pose as a standby | Not built. Either also releases a real commit that is a moment behind, and acknowledges it from one disk. |
| Drop the temporary tables from another session beforehand | Not built. It is too late for a backend whose client has already left, and routers leave when the standbys do. |
| Signal the checkpointer, once every backend that is left is in that wait | **Chosen.** Nobody is released. The postmaster takes the checkpointer's end for a crash and kills the rest, but the disk is that of a clean shutdown. |
