// Package timing holds the timers that add up to a stall of writes, which P5 limits to 2 s. Its test does the sums, and
// journal/stall.md lists the steps.
package timing

import "time"

// Leases. Safety rests on their lengths and waits, and processes of two versions must agree on them. All the other timers
// decide only when something is tried.
const (
	// Lease is how long a replicated write vouches for a primary and for the state read after it, counted from before
	// the write was sent.
	Lease = 600 * time.Millisecond
	// LeaseWait is how long others wait a lease out, which allows for clocks that run unevenly.
	LeaseWait = Lease + Lease/10
	// LongLease takes a lease's place while a store's disks are slow. Two renewals fit in it, of four flushes of 450 ms each.
	LongLease     = 4 * time.Second
	LongLeaseWait = LongLease + LongLease/10
	// RenewEvery is the pace of renewals.
	RenewEvery = Lease / 5
	// SearchAfter is the silence after which a process turns to a store's other nodes, and a router logs in there.
	SearchAfter = 2 * RenewEvery
	// SearchEvery is how often it then asks each whether it is the primary.
	SearchEvery = 25 * time.Millisecond
)

// Failover.
const (
	// Heartbeat is the pace of a primary's own writes. One that can send but not hear seems alive until the next has gone out.
	Heartbeat = 100 * time.Millisecond
	// ReadEvery is how often a supervisor reads its PostgreSQL's position, and so how late it may see the log's last growth.
	ReadEvery = 50 * time.Millisecond
	// StepEvery is how often it steps its election when there is no news.
	StepEvery = 20 * time.Millisecond
	// AskUrgently is how often it asks its peers while the store has no primary.
	AskUrgently = 10 * time.Millisecond
	// Absence is how long a node waits for a primary whose log and supervisor are both silent. The election then ends about
	// when the leases do, so less would gain nothing.
	Absence = Lease
	// Patience takes its place while the primary's supervisor still answers, as it does under mere overload.
	Patience = time.Second
	// StuckLimit is how long a primary's log may fail to reach any standby's disk, while no machine is short of CPU and the
	// standbys' disks are quick.
	StuckLimit = 700 * time.Millisecond
	// FrozenLimit is how long a supervisor leaves a primary that the kernel shows as stopped. It is a multiple of 100 ms.
	FrozenLimit = 400 * time.Millisecond
	// ResignLimit cuts a primary's clean shutdown short. That ends with a record in the log, which restarts the wait for leases.
	ResignLimit = 200 * time.Millisecond
)

// A lost router, as coordinators see it.
const (
	// WatchEvery is how often a coordinator reads each store's leases and prepared transactions.
	WatchEvery = 100 * time.Millisecond
	// SilenceLimit is how long a router's lease may stand still before its transactions are ended for it. It has run out by then.
	SilenceLimit = LeaseWait + 40*time.Millisecond
	// StallGrace is the least time that routers get to renew once a store that stalled is back.
	StallGrace = 2 * RenewEvery
	// DoubtAfter is how long a prepared participant is left wholly to its router.
	DoubtAfter = 500 * time.Millisecond
)

// A lost coordinator, as routers see it. Their hot rows' writers wait for it meanwhile.
const (
	// PingEvery is the pace of a router's pings.
	PingEvery = 100 * time.Millisecond
	// MostUnanswered is how many it sends in vain. It then connects anew, and takes the next coordinator if no other hears that one.
	MostUnanswered = 8
	// RouterSilence is for how many a coordinator waits in vain, before it ends what a router has in its queue.
	RouterSilence = 8
	// LatePings count as one for a coordinator that is short of CPU.
	LatePings = 2
)

// A router that is cut off, as it sees itself.
const (
	// SuspectAfter is the silence of all its stores after which it calls their servers.
	SuspectAfter = 300 * time.Millisecond
	// UnansweredLimit is how long it then waits for any of them, before it fails its clients' work.
	UnansweredLimit = time.Second
)

// A flip.
const (
	// FlipDeadline is how long a group may be without an open owner before anyone may finish or undo its flip.
	FlipDeadline = 500 * time.Millisecond
	// RescueEvery is how often a router looks for such a flip.
	RescueEvery = 20 * time.Millisecond
)

// OverloadAfter is how long a queue must stand before a router takes it for an overload, and refuses work. It is longer
// than any flip or failover.
const OverloadAfter = 3 * time.Second
