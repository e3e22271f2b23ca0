// Package replicate keeps a follower's copy of a group's tables equal to the owner's, under live writes.
//
// Install puts capture on both stores. A Stream then copies the rows and relays the changes, in one direction.
//
// The relay. Triggers note the keys of changed rows in an outbox, with the writer's transaction id. A batch is what
// snapshot S2 shows and the last batch's S1 does not, so a late commit is never skipped. The relay makes a replicated
// write after taking S2, so that S2 means the same after a failover. It merges the keys, and workers replace those rows
// with the source's as of S2. That can be repeated, so workers commit on their own and the position follows. A table with
// no key has whole rows in the outbox, counted up and down. That cannot be repeated, so it commits with the position.
//
// The backfill. Workers copy ranges of pages, each from a short snapshot, into a table whose indexes are suspended.
// Meanwhile the relay parks that table's keys. A row that changed may have been copied stale, twice or not at all, but
// its key is parked. So once the relay has passed the last chunk's snapshot, deleting the rows of the parked keys leaves
// a subset of one version of the table, on which every unique index can be built. From then on the relay is the table's
// only writer, and reads the deleted keys again along with its batches. No copied row is written after a relayed one.
//
// A backlog that DDL keeps from ending takes the same way, from the parking on. See backlog.go.
//
// The fence. Each write commits only under the mover's term in the target, and only while the target is a follower at
// the epoch that the term began with.
package replicate
