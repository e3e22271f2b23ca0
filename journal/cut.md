# Cuts

A join over several stores must show one moment (P4). A cut holds commits at a table lock, waits for the decided
transactions, lets readers take snapshots, and confirms that the lock was held throughout. The question was who takes
cuts and how often, since orders wait during each.

## Options

All are in commit d1b9dda, where `experiments/cuts` switches one running cluster between them:

    go build -o bin/cleave ./cmd/cleave
    go run ./experiments/cuts "$PWD/bin/cleave" 3 none:uniform=1000/128 aligned:uniform=1000/128,join-key=200/32 ...

- `unpaced`: each router takes cuts back to back.
- `rested`: each router rests twice as long as its last cut took.
- `aligned`: each router rests until a multiple of a period, so that busy routers close the gates together.
- `coordinator`: routers join the cuts of one coordinator, which rests between them. `-parallel` also closes the gates
  all at once. Routers cannot do that, since two of them would deadlock through the commits queued between them.

## Figures

Uniform checkout a statement at a time, four stores of three PostgreSQL 15 nodes, four routers, all on an otherwise idle
32-core AMD EPYC virtual machine over loopback. Trials of 3 s after 1 s of warm-up, alternated three times, on a fresh
cluster each time. The shop's checker passed every run. Figures are in the order of the runs; the host disturbed the
first run of the latencies and the second of the throughputs. An earlier try on a machine with a load average of
190-420 gave only noise, though every promise held there too.

| With 200 joins by key a second | Join p50 at 1,000 orders/s, ms | Order p50, ms | Order p99, ms | Orders/s from 128 connections |
| --- | --- | --- | --- | --- |
| Unsplit | 0.7, 0.6, 0.6 | 5.2, 4.5, 4.5 | 34, 13, 9 | not run |
| Split, no joins | | 28.4, 18.4, 22.3 | 82, 51, 56 | 2,093, 1,871, 2,009 (means of two) |
| `unpaced` | 533, 47, 53 | 150, 43, 47 | 369, 147, 149 | 1,459, 1,488, 1,573 |
| `rested` | 66, 29, 32 | 47, 27, 29 | 178, 93, 91 | 1,876, 1,597, 1,921 |
| **`aligned`** | 55, 27, 21 | 44, 27, 23 | 118, 79, 45 | 1,956, 1,576, 1,967 |
| `coordinator` | 96, 39, 44 | 45, 23, 26 | 158, 56, 70 | 1,982, 1,629, 2,066 |
| `coordinator-parallel` | 80, 38, 31 | 37, 22, 20 | 218, 48, 49 | 1,874, 1,788, 2,151 |
| The same, unpaced | 41, 21, 28 | 33, 23, 27 | 193, 52, 77 | not run |

## Choice

`aligned`. Its joins were the quickest of the paced designs in every run. The coordinator's cuts were a little kinder to
orders, by less than the spread between runs, and would make every join depend on a process that can fail over. With
dozens of routers whose clocks disagree by more than a few milliseconds, `aligned` decays to `rested` or worse, and the
coordinator should be measured again.

We guessed that one shared cut would make joins quicker. It made them slower at the same pacing: it adds two calls, and
lasts until the slowest reader of any router is done.

## Targets

- Cuts cost orders at most 5%: 6.5%, 16% and 2% in the three runs, the joins' own work included. Not shown to be met.
- A join by key within three times the unsplit latency: missed, at about 45 times. A cut waits for the commits that are
  under way and then for their prepared parts, which is two replicated commits, while the unsplit join waits for none.
  No design that holds commits can meet it. One that reads without a cut and then proves that nothing changed might,
  but a row that is inserted and deleted between the two looks leaves no trace to compare.
  [Looks](looks.md) found a way round that for joins by key.

## Joins beside a sale

An order's page joins three stores, with two one-to-many tables, so in a sale it takes a cut. At 4,000 blind orders and 8,000 product pages a second on 32 idle cores,
800 such pages and 40 lists of the newest orders raised the orders' p99 from 79-135 ms to 705-1,065 (three runs of 5 s, ab0a053). A store's log of a small sale showed why.

| Seen | Change |
| --- | --- |
| Most pages tried three glances before their cut: 17 lock queries a page. A glance holds while another reader's cut keeps the stores still, and one that held wiped out all misses. | A miss counts two, and a success takes one off. |
| Those lock queries were the stores' largest cost. Warm, a call took 146-189 µs for two tables, and after a flip has dropped the plans, 12-17 ms. | A lone read compares the versions of its tables' catalog rows in plain SQL, and calls the functions only if those have changed. |
| Commits waited until the last reader had its three snapshots. | The cut exports one snapshot for each store, and readers import it once the gates are open. |
| Readers kept three connections while they waited, so a stall grew the pools to 673 cold backends. | They wait without any. |
| After a flip 24-32 sessions made the same plan at once, at 20-86 ms each. | One makes it. |
| The gates were closed for a quarter to a half of the time. | Short cuts rest twice as long, which their readers pay for. |

These were not timed one by one. A sale day of 1,000 orders a second through a whole split had a p99 of 633 ms in one run before the stamp, the shared plan and the wait without connections.
Afterwards, with other changes too, it had 246-277 in three. Three other designs were rejected on paper:

- **Count deletes, so that two open fetches need no cut.** Amendments update the same tables 200 times a second, so the count would have to be by column, triggers included.
  The list of the newest orders would still take 50 cuts a second.
- **Let the planner fold the lock query's checks,** and PostgreSQL's invalidation repeat them. A plan made under an old snapshot would keep an old verdict for good, and a changed enum invalidates nothing.
- **Hold back `COMMIT PREPARED` and not the decision.** With several deciders, each one's snapshot depends on the others'.

A join by key cannot come within twice one PostgreSQL's time while a store evaluates it. It takes the client's round trip, one to fetch and one to evaluate, against one.

## Parties

A sale day of 5,000 orders a second has 1,000 order pages. Each took nine flights on three connections of its own, to begin, import, lock, compare its stamp, fetch, evaluate and end.
The stores' logs gave it about 1.2 ms of statements, of which the stamps were 0.8 and its rows 0.45. After a flip's stall every waiting page took its three connections at once.

Pages that wait for the same cut would get the same snapshots, locks and stamps. So the first runs its own statement, and then the others' in its transactions, in one pipeline for each store and step.
With 370 pages a second beside a small sale, no statement of theirs was left among the stores' 25 dearest, where the stamps had been fourth, sixth and eleventh.

| Option | Verdict |
| --- | --- |
| The host goes first, as any lone join | Chosen. It makes the plan and every check, and no companion's error can fail it. It costs the party two flights. |
| All in the same flights | Not built. It needs a plan before anyone runs, and there is none just after a flip, when the crowd is largest. |
| Leave the busy decider's gate open, and check afterwards that no later commit shows elsewhere | Not built. It would have to hold in the 3 ms between two batches, and needs a new model. |
| Space the barrier's rounds for lone reads | Not built. At 500 reads a second on a router, a gap of 2 ms would merge only a sixth of them. |

A wrong guess: that a plan which often misses would give up its glances. Those that come during another's cut all hold, and a run that held at its third try counted as a success.
So 528 held beside 783 that did not, each dearer than a party's share. Every glance that fails now counts.
