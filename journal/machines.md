# What broke on separate machines

[Fault runs](fault-runs.md#the-first-runs-on-separate-machines) has the method and the figures. Until these runs, every fault had
been made on one machine, where the network is free and a kill keeps the page cache.

I expected a missing `fsync`. There was none to be seen: 62 power losses on the machines, and 53 on ext4 images on one
machine, lost no acknowledged write and left no node unable to start. Four other things went wrong.

## A batch lost its results and did not say so

A store lost power after it had committed a batch of hot-row transactions, and before it had answered. The batch looked its
decision up, found it committed, and handed out results that had never arrived. One client's `UPDATE ... RETURNING` succeeded
with no row.

The checker passed the run. The shop filed every error without a SQLSTATE during a commit as an unknown outcome, which may be
applied or not. I found it as one "no rows in result set" among 17,721 such errors, while I was looking into a stall.

The client now gets `08007` and is told that the transaction was committed. The checker counts a missing row against P4.
`TestBatchThatCommitsAndLosesItsResultsSaysSo` fails without the fix.

## A failover streams its segment twice

An isolated primary stalled a flip for 2.3 s. The logs gave the parts:

| Step | ms |
| --- | --- |
| Silence, until the standbys seal | 720 |
| Promotion | 180 |
| The other standby connects | 130 |
| It streams the old timeline's last segment | 290 |
| It streams that segment again, on the new timeline | 140 |
| Routers renew, reconnect and commit | 720 |

A WAL receiver always starts at the beginning of a segment, and no commit completes until it has caught up. Here that was
10 MB, twice. On loopback it had never stood out.

The only lever is the segment's size. Its cost is more file switches, so I ran plain PostgreSQL 15 on six 4-core virtual
machines: three runs of each size in random order (two of 4 MB on one machine), 16 clients that insert 4 kB a transaction.
The figures are means of the machines' medians. Runs of one size on one machine differed by up to 44%.

| Segment | Commits/s | `pgbench -i -s 10`, ms |
| --- | --- | --- |
| 16 MB | 16,756 | 1,097 |
| **4 MB** | 15,613 | 1,140 |
| 2 MB | 15,859 | 1,261 |

4 MB takes three quarters of the delay away, for about 7% of the commits at this rate of log. Over 11 faults each way, the
stall after a silent primary went from a median of 1,751 ms and a worst of 2,290 to 1,298 and 1,977. A limit on how many
connections a pool opens at once came in between too, so not all of that is the segments'. 1,977 ms leaves no room.

## A reboot can reuse the postmaster's process id

These power losses do not reboot the kernel, so I asked what a reboot would add. `postmaster.pid` stays on disk, and process ids
start again. If the id in it now belongs to another process of the same user, PostgreSQL refuses to start, and the layout that
`cleave init` writes has several stores on each machine. A test planted a neighbour's id, and the node was still failing two
minutes later. The supervisor now removes the file, once it holds the directory's lock and has ended every server in it.

## Transactions starve on a saturated row

Not fixed in these runs. With no fault under way, 40 writes in runs 2 to 4 took 2-5 s during a cutover, and 35 of them were
checkouts of the hottest product. The other five were cancellations. Where I looked, the median checkout took 150 ms, and the store
logged lock timeouts and batches that ran again. My guess is that a transaction which leaves its batch waits on the row itself,
and keeps losing it to later batches. I did not confirm that. [Sampling the waits](fault-runs.md#slow-writes-were-a-compiler) later found another cause.

## Wrong turns

- The first layout gave the first store 2-core machines. Its primary had no idle time at 300 orders/s, nor at 150, and half the
  checkouts were shed. Run 1 is that layout. The later runs keep the rate and give the stores the 4-core machines.
- A profile of that primary showed 13% in LLVM. With `pg_stat_statements` on one machine, only the shop's loader used JIT. The
  profile had overlapped the end of the run.
- Run 1 drew gaps as short as 4 s, and a rewind takes longer. 13 of its 24 faults overlapped another, and P5 does not judge those.
- The first 53 power losses on one machine (`shop chaos --seed 31 --rounds 40 --faults power-loss,blackout`) broke P5 too: five
  writes took up to 2.2 s, at a load average of 200.
