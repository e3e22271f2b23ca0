# One way to expire

## The problem

Four outside tests lost the last restore point, each by another way. The primary looked at its new backup before it expired, and an operator's command did not. That command
showed one dry run and acted on a second, with other options. Both went by one store, though a point needs all. [One holder](one-holder.md) had fenced only the moment of removal.

## What must hold

`keeper.expire` makes one plan from one dry run, and is the only code that removes a backup. Unless the plan takes only what no backup needs, it first shows three things.

1. The newest point is whole in every store, is later than each backup that goes, and the backup from which it would be restored stays, with all the log after it.
2. The oldest backup that stays is of as much use as any that goes. pgBackRest counts a damaged one towards retention, and the points after that rest on the one before.
3. Both still hold once `verify` has read every byte, of each store in the point.

It takes a point itself if it lacks one.

| For the stores' expiries to agree | Verdict |
| --- | --- |
| One process expires for all | It would need every node's options and term. |
| A floor in the first store | That store may be the lost one, and a restore must not need it. |
| Each keeps some whole point | Two stores can choose two points, and each take the other's. |
| **Each keeps a point and all that follows it** | Chosen. Of two such points both keep the later, so they need no word with each other. |

At first any backup that restored the point would do. But `expire --set` of the newest then counted on an older one, which another expiry was removing.
A lock in the node's directory would not have reached a deposed primary's removal, so that command is refused unless the backup is damaged or has bad pages.

| For a backup that is running | Verdict |
| --- | --- |
| The dry run takes the node's lock | It then fails an operator's backup by chance, and sees no other machine. |
| **Spare a folder that began after every listed backup** | Chosen. The list is read before the dry run, which gets a lock of its own. The configuration's had been shared by every cluster on a machine. |

| For damage that keeps a file's size | Verdict |
| --- | --- |
| `verify` before each point, or each listing | It reads the whole stanza: 2.45 has no `--set`. And the damage can come later. |
| Remove or mark what it finds | A bundle has sound files too, and `archive-push` would put a mark into every repository. |
| **`verify` before a removal, and an earlier backup if a restore finds damage** | Chosen. Each store reads every stanza about once a week. pgBackRest retries a damaged file for 15 s. |

So `list` can still show a point whose only copy of a file has rotted since. Nothing but a second repository can mend that.

## An old list

A paused `backup` that wakes writes the `backup.info` that it once read, and pgBackRest restores only what that lists. `annotate` makes the list anew from the manifests. It was ruled out, since a paused one
writes an old list too. That is harmless once every reader mends it: an expiry does before it plans, and `list` and `restore` do before they give a point up. So an expiry also mends it when it is done.

## pgBackRest's own commands

| Option | Verdict |
| --- | --- |
| A stop file | It also stops `archive-push`, of an older mover too, and outlasts cleave. |
| A decoy in the repository, on which `expire` fails | `backup` reads the same files, and `expire` removes the manifests before it can fail. |
| Retention in the cluster file, or stanzas under a path of cleave's | Either breaks every present archive, and an option on the command line passes the first. |
| **Each node holds the stanza's lock, shared, under the configuration's `lock-path`** | Chosen. It ends with the node. It does not reach another machine, or past systemd's private `/tmp`. |

That rest stays open. pgBackRest has no lock or mark in a repository, so whoever may write there can remove a backup.

## A stanza without its cipher

pgBackRest cannot add a cipher. Refusing to push would fill the nodes' disks, so the primary begins a second stanza. Points name their stanzas, so those of both restore. There are none until its first backup ends.

## The generated test

`operator/every-listed-point-restores.py` draws commands, outages, crashes and damage, and restores every point that is left. It fails with `PLANT=expiry` or `PLANT=log`, and on the program before these fixes.
