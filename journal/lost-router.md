# What a lost router costs the others

## Problem

One mute router in a cutover once stalled checkouts for 1.88 s, against a promise of 2 s. To find
the cause, the harness got stricter first: only a commit ends a stall, no part may stay prepared for 2 s, and no write through
another router may take that long. The stores logged lock waits over 150 ms.

All runs are `shop chaos --seed 23 --targets router --pairs 0`, each on an otherwise idle virtual machine with 8 cores.

## Three causes

**The count of its silence kept restarting.** A coordinator began again whenever one reading took over 300 ms, so that a stalled
store would condemn nobody. A busy machine does that too. It then ended only the backends that blocked someone at that moment, one
poll at a time. At `--rate 400`, which saturates this machine, a part stayed in doubt for 1,984 ms. Now the count restarts
only when the coordinator's own lease lapses. The limit is 0.8 s, and all of the router's transactions go at once.

**The worst came after the fault had healed.** The wrong guess was to look at the fault's start. TCP doubles its wait at each
loss, so a connection that was cut for 3.3 s stays dumb until 6.2 s. The lease came back at once on a new connection, so
no coordinator would touch the router. Its old transactions kept their rows for up to 4 s.

| Option | Verdict |
| --- | --- |
| `TCP_USER_TIMEOUT` | Not built. It also ends a connection whose server is too busy to read, such as a `COPY` behind a lock. |
| Close every connection after a gap in the lease | Not built. A slow store makes gaps too, and idle sessions would lose their temporary tables. |
| **Reset those caught in flight, if the kernel shows retransmissions** | Chosen. |

**Its cuts held the gates for a second.** A reader's limit doubles with each failed cut, and a mute router's all fail. Once back, it
closed the gates on new connections and waited for snapshots on dumb ones. Every commit waited. That and a flip's own 0.7 s
make about 1.7 s, so it is the likeliest cause of the first stall, which was not reproduced. The limit is now 0.5 s.

45 mute routers, each as a flip begins, at `--rate 150`. One run each, in ms.

| | Stall, median | Worst | Longest in doubt | Longest write | Verdict |
| --- | --- | --- | --- | --- | --- |
| Before | 342 | 1,165 | 1,297 | 4,090 | P5 broken |
| With the coordinator's changes | 400 | 1,107 | 1,126 | 3,056 | P5 broken |
| With all three | 297 | 771 | 936 | under 2,000 | Held |

The run at `--rate 400` also broke P5, with three writes of 2.0 s just after a mute router's return. It was not repeated on this machine.

A standby's stream does the same. One deaf standby stalled checkouts for 1.66 s, because the other had been healed 0.8 s before and
called itself ready. It now says that it is not. Restarting the stream was not built: an overloaded primary would look the same.

## A store that stays down

Asking what else could wait for ever found four things, each now with a test in `internal/router/outage_test.go`.

- A paused primary with no successor closes no connection, so work in flight there never ended.
- A barrier waited for a dead decider without a limit.
- Each new transaction waited 10 s for the dead store while it held a connection to a live one. A few such clients took that
  store's whole pool. Giving the slot back while waiting would have left the connections unbounded, so they are refused once the outage is 3 s old.
- With no coordinator, nobody dropped decisions.
