# Measuring the sale through the split

## The problem

The benchmark reported the steady rate after the split, on a shop with no trigger, domain or client's key. On 18 machines
9a54f80 kept a p99 of 69 ms at 10,000 orders/s by that measure. Yet a sale of 5,000/s that ran through the split had a p99 of
4,375 ms, and with another order of moves 58% of a sale of 1,000/s was refused. The figure hid what customers would meet.

## What was chosen

One run from a cold start to the last `finish`, with every order counted. A run passes with a p99 of 100 ms and no failed order.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How long is a run? | 2 s of trade after each step | A fixed length. Quiet seconds dilute the p99, so they are kept few. |
| How is a rate found? | About six runs, from half the steady rate, bisecting by ratio | The steady search, which takes 20 or more trials; a whole run takes about a minute |
| When does a failing run end? | At its first failed order, or once 1% of a 90 s run is late | At its end. A move under a collapsed sale may never finish. |
| How is a remote cluster reset? | Drop the shop through a router, and give the new groups new names | Restarting the machines' processes, which needs a remote shell. Reusing the groups, which cannot take new tables outside the first store. |
| How is an earlier release driven? | By its own `status --json`, and plain SQL | This build's clients. 0e4e7fc serves its health pages without TLS, and opening a store installs this build's SQL. |

A reset cluster is not wholly cold: its processes have run, and every store already has the schema. Use a new cluster
for a figure that is to be published; joining five machines took 8 s.

## What it found at once

Both are at 9a54f80's hot-row code, and neither shows in the steady benchmark.

- With the touch trigger on `stock`, and `billing` moved first, 501 of 1,231 orders at 100/s failed with `40001`, because the
  transaction had two times for `now()`.
- On five machines, with the plain schema at 50/s, 2 checkouts of about 1,700 got `23503` for an invoice of their own order.
  `billing` and `orders` had moved, and `stock` had not.
