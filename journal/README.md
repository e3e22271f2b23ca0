# The journal

One entry for each design decision: the problem, the options with their numbers, and what failed. Entries are history, and
[the docs](../docs/architecture.md) describe the present. They use [the code's words](#words).
[`bugs`](bugs) has an entry for each bug, and [outside-tests](outside-tests.md) counts them.

## Moving a group

| Entry | Question |
| --- | --- |
| [outbox](outbox.md) | How do changes reach the follower, through failovers and without a replication slot? |
| [backfill](backfill.md) | How are rows copied while they change? |
| [pages-once](pages-once.md) | What does a large table cost to move and to follow, and what bounds each step? |
| [big-table](big-table.md) | How are 900 million rows to be moved and checked on one machine, and what holds a copy back? |
| [one-gate](one-gate.md) | What holds back each step of a copy, and what does a source beyond its cache feel? |
| [giving-way](giving-way.md) | What may cancel an index build, and how does a backlog drain beside DDL? |
| [verify](verify.md) | How are two copies compared that are never equal at one moment? |
| [fence](fence.md) | How does a store refuse a write under an old epoch? |
| [flip](flip.md) | How does a group change hands quickly, whatever dies? |
| [unfelt-steps](unfelt-steps.md) | How is a move set up and retired while its tables are never idle? |
| [departures](departures.md) | Who can still touch an old copy, and how are they caught? |
| [felt](felt.md) | What does a sale feel of its cold start, of new groups and of a flip? |
| [foretold-flips](foretold-flips.md) | Why were orders slow long after a flip's stall, and what can be done before it? |
| [after-a-flip](after-a-flip.md) | What does a busy sale still wait for around a flip? |
| [unfelt-splits](unfelt-splits.md) | Can a sale go through a split without feeling it? |
| [open-in-moves](open-in-moves.md) | What is still open in moves and stores, and what was tried? |
| [crowds](crowds.md) | How does a flip get past a queue that no hold can drain? |
| [mixed-traffic](mixed-traffic.md) | What did writes wait for in a large schema under mixed traffic? |
| [lines](lines.md) | How can a hot row's line keep all its waiters, and leave room for flips and other work? |
| [keeper](keeper.md) | Who decides which coordinator keeps the queue? |
| [renewals](renewals.md) | How does a slow order keep its place at a hot row? |
| [slack](slack.md) | What if a failover falls in a flip? |
| [felt-migrations](felt-migrations.md) | Why do other tables feel a migration? |
| [lasting-plans](lasting-plans.md) | How does a router keep its plans through a migration? |
| [catalog-pieces](catalog-pieces.md) | How does a router learn of DDL without reading the whole schema? |
| [hidden-work](hidden-work.md) | How does a refusal get past a function's handlers, and its DDL to the other stores? |
| [overtaken-statements](overtaken-statements.md) | How does a router learn that a migration has overtaken a statement? |
| [shells](shells.md) | How does a read of a placeholder fail, when PostgreSQL has no trigger on `SELECT`? |
| [dynamic-reads](dynamic-reads.md) | How does a store refuse code that would see only its own sessions, locks or statistics? |
| [direct-reads](direct-reads.md) | How is a direct `COPY TO` of a placeholder refused, when it plans nothing? |
| [xmin](xmin.md) | Which uses of `xmin` can be right, when batches share one and stores count their own? |
| [owners-code](owners-code.md) | How does the mover run a table's code without lending it a superuser's rights? |
| [migrations-in-a-move](migrations-in-a-move.md) | How does a migration pass a follower that lacks its rows? |
| [materialized-views](materialized-views.md) | How does a materialized view move, or read two stores? |
| [proofs](proofs.md) | How does a flip know that its copy is whole, after DDL or a reload? |
| [mends](mends.md) | What does `pg_dump` not carry, and how do seeding and backups make up for it? |
| [meaning](meaning.md) | What besides rows must a move carry, or refuse, for answers to stay the same? |
| [regrouping](regrouping.md) | How does a group gain and lose tables once it has left the first store? |

## One database from several stores

| Entry | Question |
| --- | --- |
| [commit](commit.md) | How does a transaction commit in several stores? |
| [commit-step](commit-step.md) | Why is a commit a step of its own, and who votes in it? |
| [transaction](transaction.md) | Where do a router's rules live, so that a new path cannot forget one? |
| [router-layout](router-layout.md) | How is the router divided, so that several people can change it at once? |
| [programs](programs.md) | How does a statement avoid the mechanisms that it has no use for? |
| [pipelines](pipelines.md) | How can any mechanism's query go in another's round trip, and how do sessions share one? |
| [listed-updates](listed-updates.md) | What do ordinary transactions still pay for, when no row is hot? |
| [receipts](receipts.md) | How does a router learn the outcome of a commit whose reply was lost? |
| [general-path](general-path.md) | Which round trips does a transaction make that its client did not? |
| [barrier](barrier.md) | How is a reader kept from seeing half of a commit? |
| [cut](cut.md) | How do several stores show one moment? |
| [shared-cuts](shared-cuts.md) | How do many routers share a cut? |
| [joins](joins.md) | How does a statement run whose tables live apart? |
| [stages](stages.md) | How could one statement write several stores? |
| [routines](routines.md) | How does a trigger or function use several stores? |
| [still-refused](still-refused.md) | Why does `SERIALIZABLE` stay within one store? |
| [keywords](keywords.md) | How does one parser read the SQL of four versions of PostgreSQL? |
| [narrowing](narrowing.md) | How does a join fetch no more rows than PostgreSQL would read? |
| [looks](looks.md) | When can a read do without the barrier or a cut? |
| [tally](tally.md) | Can an order's page do without a cut? |
| [foreign-keys](foreign-keys.md) | How is a foreign key enforced between stores? |
| [parent-locks](parent-locks.md) | How does `FOR UPDATE` on a parent hold off its children in another store? |
| [sessions](sessions.md) | What do migration tools and roles need after a split? |
| [time](time.md) | How does a transaction get one `now()`? |
| [last-answers](last-answers.md) | How are notifications ordered, and a read saved that a flip overtakes? |
| [order-of-commits](order-of-commits.md) | Which statements and listeners can be shown commits in one order? |
| [listeners](listeners.md) | What can a listener be promised across a failover? |

## Speed

| Entry | Question |
| --- | --- |
| [baseline](baseline.md) | What is later work compared with? |
| [costs](costs.md) | What did the fixes of 0.3.0 cost? |
| [first-figures](first-figures.md) | What did 0.1.0 measure, and which targets did it miss? |
| [earlier-figures](earlier-figures.md) | What did the benchmarks and fault runs of 0.1.0 to 0.3.0 give? |
| [whole-run](whole-run.md) | What does the benchmark measure, and how is it repeated on several machines? |
| [checkouts](checkouts.md) | How is the hot-row path shown to suit checkouts that nobody tuned it for? |
| [round-trip](round-trip.md) | How does one machine get a network's round trip? |
| [proxy](proxy.md) | What does a router cost a small query? |
| [statement-costs](statement-costs.md) | Where does an ordinary statement's CPU go? |
| [plain-or-code](plain-or-code.md) | What must a call of dynamic SQL cost? |
| [every-statement](every-statement.md) | Which statements are slowest through a router, beside one PostgreSQL? |
| [ordinary-round-trips](ordinary-round-trips.md) | How many round trips do a batch of writes and a checkout without rivals need? |
| [hot-rows](hot-rows.md) | How do thousands of orders a second share one stock row? |
| [batches](batches.md) | Where did a batch's time go on separate machines? |
| [rehearsals](rehearsals.md) | How can any checkout be answered early, and still get PostgreSQL's answers? |
| [triggers](triggers.md) | How do a hot table's own triggers fire in a batch? |
| [order-costs](order-costs.md) | Where do a batched order's round trips and CPU go? |
| [company](company.md) | How do a crowd's orders share their trips and batches? |
| [where-time-goes](where-time-goes.md) | Where does the time of a sale day at full size go, and how far is it from the limit? |
| [targets](targets.md) | Which of the sale day's targets hold, and what did each run give? |
| [sale-day](sale-day.md) | What limits a sale day, and a flip in it? |
| [day-costs](day-costs.md) | What did a sale day spend its CPU and its hot row's time on, for nothing? |
| [queue](queue.md) | How do batches keep their pace through a cold start, a schema change and a flip? |
| [rush](rush.md) | What makes a sale stall at its start, at a failover and as it sells out? |
| [blind-deferral](blind-deferral.md) | Why is a write deferred only while its transaction reads nothing? |
| [branches](branches.md) | How does an update stay deferred across real inserts, reads and savepoints? |
| [habits](habits.md) | How is a checkout batched whose inserts have triggers, policies and functions? |
| [policies](policies.md) | How is an insert under row security batched, with no look behind its policies? |
| [merged-feeds](merged-feeds.md) | How is a published table batched? |
| [bounds](bounds.md) | How is an id shown with no replicated write, and never given twice? |
| [tickets](tickets.md) | Does the queue of hot rows keep an update a mutex? |
| [outsiders](outsiders.md) | How is a direct client's lock on a hot row told from a foreign key's check? |
| [no-failed-orders](no-failed-orders.md) | Where can a `40001` come from with no fault, and which of those did a sale meet? |
| [lockers](lockers.md) | What can be done for clients that lock the hot row? |
| [holders](holders.md) | How fast can checkouts be that lock the hot row? |
| [licences](licences.md) | How can a row be handed on before its order is decided, and P6 still hold? |
| [loans](loans.md) | Can a checkout that needs the hot row's value keep up with one PostgreSQL? |
| [strides](strides.md) | Can fired updates share a statement? |
| [trips-ahead](trips-ahead.md) | Can a borrower's row be spared the trips that its client did not make? |
| [guests](guests.md) | How do amendments and restocks keep out of a sale's way? |
| [locking-checkouts](locking-checkouts.md) | How do checkouts that lock their stock get through a split? |
| [stay](stay.md) | How short can a holder's stay on a hot row be? |
| [own-tickets](own-tickets.md) | Why did a sale day tip over with a third of its cores idle? |
| [allotments](allotments.md) | Can a blind update be answered with no trip to the store? |
| [small-pools](small-pools.md) | Why did a small sale stall on a stock PostgreSQL? |
| [written-once](written-once.md) | Which logic was written twice, and why do calls to a coordinator not use gRPC? |
| [scale](scale.md) | What gave way at scale, and in what order? |
| [barrier-traffic](barrier-traffic.md) | Why did the peak day pass a barrier for every statement? |
| [heat](heat.md) | When is a table hot? |
| [logins](logins.md) | How do many routers keep from burying a slow store, and one full store from refusing another's clients? |
| [hundred-routers](hundred-routers.md) | What does a sale through a hundred routers wait for, and why did its orders fail? |
| [many-routers](many-routers.md) | What does a store pay for each router, and what happens in an overload? |
| [routers-on-machines](routers-on-machines.md) | Does throughput grow with 25 and 100 routers on machines of their own? |
| [peak-on-one-machine](peak-on-one-machine.md) | What do the slowest statements of `shop peak` wait for? |
| [next-segment](next-segment.md) | Can a new log segment be made before commits wait for it? |
| [peak-day](peak-day.md) | Does the peak day hold on separate machines, and how far is each target of scale? |

## Faults

| Entry | Question |
| --- | --- |
| [failover](failover.md) | How does a store replace its primary and lose nothing? |
| [restarts](restarts.md) | What spares clients a router that is stopped or cut off? |
| [slow-node](slow-node.md) | When is a slow primary replaced, and how does a store serve from slow disks? |
| [leases](leases.md) | How do routers know the primaries and the owners? |
| [lost-router](lost-router.md) | What does a lost router cost the others? |
| [control-restart](control-restart.md) | How does a control member return with an old or empty disk? |
| [checker](checker.md) | How are the promises checked from outside? |
| [generators](generators.md) | Do the random tests find the bugs that they once missed? |
| [outside-record](outside-record.md) | Did a sale day keep the promises under faults? |
| [fault-runs](fault-runs.md) | Which fault runs were made, and with what result? |
| [losses](losses.md) | Which losses have no fix? |
| [signals](signals.md) | How is a commit kept from showing when a signal ends its wait for the standbys? |
| [unlogged](unlogged.md) | How do unlogged tables outlive their primary's restart? |
| [stall](stall.md) | Which steps add up to a stall? |
| [audit](audit.md) | Did the promises hold in an outside audit of 0.2.0? |
| [generated-lists](generated-lists.md) | How do the manual's lists of refusals stay complete? |
| [excused-differences](excused-differences.md) | Which differences does the manual still excuse? |
| [chance](chance.md) | Which tests could fail by chance, and why? |
| [unexplained](unexplained.md) | What failed once with no known cause, and what has not been tried? |
| [machines](machines.md) | What broke first on separate machines? |
| [contradictions](contradictions.md) | Where did the documents disagree, and which was right? |

## Operations

| Entry | Question |
| --- | --- |
| [standing](standing.md) | How does a team learn what its checkout costs on a hot row, and what to change? |
| [operators](operators.md) | What do `status`, `check` and `suggest` tell, and how do they know? |
| [backup](backup.md) | How are all stores backed up at one moment? |
| [feeds](feeds.md) | How does logical replication follow a flip and a failover? |
| [readers-of-feeds](readers-of-feeds.md) | What may a router and a node change about a feed's reader? |
| [no-restarts](no-restarts.md) | How do the stores and the secret change under load? |
| [release](release.md) | How does a split end for one team? |
| [trial](trial.md) | How can a team know which reads a flip would slow? |
| [observed-tables](observed-tables.md) | How does `check` learn which tables dynamic SQL uses? |
| [recovery](recovery.md) | How are all stores restored to one point in time? |
| [expiry](expiry.md) | When may a backup be removed? |
| [one-holder](one-holder.md) | Who backs a store up, and what proves a backup whole? |
| [standby-reads](standby-reads.md) | How can a standby answer as the primary would? |
| [roll](roll.md) | How is a store told from another database of the same name? |
| [upgrades](upgrades.md) | How does a running cluster get a new store format? |
| [earlier-releases](earlier-releases.md) | What did 0.1.0 to 0.5.0 change, and how does one upgrade from them? |
| [privileges](privileges.md) | How much privilege does cleave need? |
| [untrusted-input](untrusted-input.md) | What can a role's input, a panic or a forged setting do to cleave? |
| [memory](memory.md) | How does a router stay within a number of bytes? |
| [teams](teams.md) | How does a team move its own group without the cluster's secret? |
| [systemd](systemd.md) | Do the units work under a real systemd? |
| [manual](manual.md) | What misled a new reader of the manual, and what did it leave out to stay short? |
| [test-queue](test-queue.md) | How do all the tests run in a quarter of an hour? |

## What was taken back, and what is left

| Entry | Question |
| --- | --- |
| [cost-of-fixes](cost-of-fixes.md) | What have the fixes since 43e2907f cost? |
| [no-loans](no-loans.md) | Can loans keep P6? |
| [resolved](resolved.md) | How is a statement known to be safe to defer? |
| [second-reading](second-reading.md) | Were tests weakened, and are the limits real? |
| [second-runs](second-runs.md) | Where does a router run a statement twice, or skip a barrier? |
| [untried](untried.md) | Which known bugs has nobody worked on? |

## Words

The code, the metrics and these entries use the words of [the glossary](../docs/glossary.md), and these as well. Some are older names that stored objects keep.

| Word | Meaning |
| --- | --- |
| crossed, joined, watched, queued | A table's marks: its users need the barrier, the gate or the queue |
| cutover | Flip. One is *imminent* while routers get ready for it. |
| departure | A store's record of the relations that a flip has taken from it |
| era | Decision epoch |
| flight | Pipeline |
| grant | Lease |
| guard | The fence's check |
| look | Optimistic read |
| member | Any process in the cluster file; a deferred transaction in a batch |
| order | A job: what a command has asked a mover to do |
| outsider | A session whose locks no queue hears of |
| part | Participant |
| passage | One wait at the barrier |
| pattern, shape | A statement without its values and comments |
| peer | Follower |
| pin | Pinned connection |
| program | The stages that a statement goes through: *general* for any, *plain* for a lone read or update by key. A *call* is one run of it. |
| ranked | Said of a branch, which is finished in ticket order |
| rider | A holder's insert that cannot fail, and is sent with the commit |
| roamer | A statement that may lock any row of a hot table |
| shell, seal | Placeholder, read guard |
| sight | What a borrower is shown |
| stamp | A trigger that only gives columns the time |
| stand-in | Key trigger |
| steady table | One that checkouts do not write, and that seldom changes |
| step | In a plan, a rewrite or a refusal before the statement runs |
| strategy, path | How a router runs a statement, and a commit |
| stream | Relay |

Older entries use names that the code has dropped; [pipelines](pipelines.md#names) translates them.
