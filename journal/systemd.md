# Running under systemd

## The problem

The units had been checked only by reading. Their sandbox, `KillMode=mixed` and the order at boot could each have broken a node.

## What was run

The Debian package was installed in a Debian 12 container that booted systemd 252. An external PostgreSQL 15 was the first
store, with two managed stores and 15 units. The shop placed 100 orders a second, with its probes. cleave's user began as
no superuser. Two groups were moved and flipped, every unit was restarted in turn, and one primary's supervisor was killed.
Other work shared the machine's 32 cores.

| Run | Load average | Checkouts done, failed | P1, P3, P4, P6, P7 | P5 |
| --- | --- | --- | --- | --- |
| 1 | 50-130 | 23,954 and 63 | Held | Held |
| 2 | Over 300 | 10,803 and 2,238 | Held | Broken: no checkout was answered for 2.4 s at the first flip |

No client wrote to a store directly, so P2 was not put to the test. The traffic of run 2 ended before the routers' restarts did.

In run 1 each restart took at most 5 s until `cleave status --check` passed. The errors were those of stopping routers and
lost primaries. The record also held after a restart of `cleave.target`, a reinstall and a reboot, and removing the package
left the data. The units needed no change.

Run 2 was overloaded from its start. The mover timed that flip's stall at 550 ms, so most of the silence came after the
target had opened. The cause is not known; the routers' pools on a fresh store are empty then.
