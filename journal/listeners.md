# What can a listener be promised across a failover?

PostgreSQL keeps notifications in memory, and a standby cannot listen. So those that a primary had yet to send are gone, and so are those that its successor commits before a router has connected.
On one PostgreSQL the listener's session ends with its server, and that is how an application knows to look for missed work. cleave did the same for the failover of any store, and refused `LISTEN` while any was down.

**The promise now: a listener hears every notification that a router commits after its `LISTEN`, or its session ends.** It need not end for a store that cannot have sent one.

| Option | Outcome |
| --- | --- |
| Write notifications to the log, and replay them | A trigger's `NOTIFY` cannot be intercepted. |
| Keep every session, and warn | Drivers only log a warning, so jobs would be missed. |
| Ask the new primary whether it has notified, by `pg_stat_slru` | Those counts lag by up to 10 s, cleave's own notifications are among them, and the old primary cannot be asked. |
| A record for each channel | A trigger computes its channel, so a router does not know it before the commit. |
| A record that runs out | A slow commit can outlast it. |
| **One lasting row in each store, written before its first commit that may notify** | Chosen. If the new primary lacks it once the router listens there, no router's notification fell in the gap. |

Any dynamic SQL counts as notifying. The row is also written when a router hears the store, which covers direct clients from their second notification. The first store, one with a trigger, rule or domain that notifies,
and any store during an upgrade count as having it. What is left is a direct client whose very first notification in a store falls in a gap. Nothing records that, so the listeners that go on get a warning.

The first form trusted a statement's plan to show every notification. A tester tried 22 forms, and [three escaped](bugs/rules-notification-is-lost-in-a-failover.md).

A store that is down commits nothing, so `LISTEN` goes ahead without it, and its return is judged like a failover. But a router cannot tell that from being cut off, and would then hear nothing for as long as the cut lasts.
So it goes by the coordinators. If one reaches the store, or none answers, `LISTEN` fails as before, and after 3 s more all listeners are ended.
