# How does one machine get a network's round trip?

What was tuned on one machine met [a different system](machines.md) on several, since loopback hides what each round trip costs. `dev up --round-trip` adds one to every hop.

| Option | Verdict |
| --- | --- |
| `tc netem` on the loopback device | Not possible: our kernel has neither it nor `fq`. It also needs root, and delays every program on the machine. |
| A TUN device, in a network namespace | Not built. Clients would have to enter that namespace, and a program still handles each packet. |
| A delay in cleave's own dialers | Not built. It misses the standbys, and clients of a primary. |
| A proxy with a goroutine and a timer for each connection | Not built. Go's timers are good to about a millisecond. |
| A proxy on a few threads of its own | **Chosen.** |

The members keep their ports, and listen on another loopback host. So the cluster file and `status` need no second set of addresses.

## Figures

`pgbench` sent `SELECT 1` to a primary, for 4 s a run, at `--round-trip 1ms`. The cluster, the clients and the proxy's one thread shared four cores of a virtual
machine whose other cores were overloaded. Times are means in ms, with the query's own work, of two alternated runs.

| The proxy's thread | 1 client | 16 clients | 40 clients | Round trips a second, at 40 |
| --- | --- | --- | --- | --- |
| **Real-time priority**, which root gets | 1.10, 1.18 | 1.10, 1.17 | 1.14, 1.15 | 34,000, for 0.8 cores |
| Nice -20 | 1.17, 1.45 | 1.20, 1.16 | 1.55, 1.60 | 24,000 |
| Two real-time threads | 1.08, 1.09 | 1.11, 1.31 | 1.39, 1.56 | 23,000-26,000, for 1.0 core |
| Not root, with a short time slice (one run, on a busier machine) | 1.37 | 1.36 | 1.41 | 27,000 |

We had expected the timers to be the trouble. It was that each send wakes its reader on the sender's own core, in the proxy's place, which only real-time priority prevents.
More threads were worse, since each then sends fewer messages for each time that it wakes.

Three quarters of the proxy's time is the kernel's TCP send, and about 6% is its own code. A prototype in C also carried 35,000 round trips a second on a core. Idle, the default cluster's heartbeats cost it 0.2 cores.

A whole split at 150 orders/s saturated those four cores. A probe with real-time priority sent empty queries to a primary for 72 s meanwhile, in turn through the proxy and past it. In each 12 s they
took a mean of 1.21-1.26 ms and 0.21-0.23 ms, so the proxy added 1.00-1.04 ms. Its p99 was 1.6-2.9 ms. An ordinary client saw a median of 1.2-1.5 ms, with its own waits for a core.

That sale made about 6,000 round trips a second, of which 1,500 are heartbeats. So 5,000 orders/s should take the proxy five cores or fewer, which has not been measured.

## What it took

- **The kernel stamps each arrival.** So the thread may sleep through arrivals and read them late, and only its sends need be on time. It learns how late those are, and wakes that much earlier.
- **A server that is down must refuse.** Elections act on `ECONNREFUSED` at once, and otherwise wait. So the proxy listens only while the server does.
- **The `http` addresses are left out.** They trust a caller by its socket's owner, and through a proxy every caller would be the cluster's user.
- **The limit is 50 ms,** at which [no flip fits](open-in-moves.md) in its deadline. At 20 ms one only just does.
