package election

import (
	"time"

	"cleave/internal/base/timing"
	"cleave/internal/node/wal"
)

// Timing. Safety rests on LeaseWait and on fresh, both measured on monotonic clocks. The rest decides only when an
// election is held.
const (
	// leaseWait is how long the routers may go on trusting a primary after its last replicated write.
	leaseWait = timing.LeaseWait
	// fresh is how long a report may be acted on, counted from before it was asked for.
	fresh = 500 * time.Millisecond
	// patience and absence are how long a node waits for a sign of life from the primary.
	patience, absence = timing.Patience, timing.Absence
	// far is a round trip to the primary at which a router's two renewals, of two round trips each, no longer fit in a lease.
	far = timing.Lease / 4
	// longestStep caps what one step adds to that wait, so that a node that was not running blames nobody for it.
	longestStep = 100 * time.Millisecond
	// unsupervised is how long a primary that still sends its log may go without a word from its supervisor.
	unsupervised = 10 * time.Second
	// holdBack keeps a node that would need crash recovery out of an election, in case the others can settle it.
	holdBack = time.Second
	// successorWait is how long voters wait for the node that a switchover names.
	successorWait = 400 * time.Millisecond
)

// Nodes are numbered by their place in the cluster file. These two stand for no node.
const (
	Nobody  = -1
	abstain = -2 // the node may have voted in this term before it restarted
)

// Task is a kind of goal.
type Task int

// The tasks.
const (
	Seal   Task = iota // neither acknowledge nor write any log, and find where the log ends
	Follow             // stream from the leader, after a rewind or a clone if need be
	Lead               // promote PostgreSQL onto the term's timeline
)

func (t Task) String() string { return [...]string{"seal", "follow", "lead"}[t] }

// Goal is what a node's PostgreSQL should be doing. Work on a goal must have ended before work on the next begins.
type Goal struct {
	Task   Task
	Term   uint32
	Leader int
}

// Disk describes a sealed log.
type Disk struct {
	End     wal.Position `json:"end"`     // zero if the disk is empty or damaged
	System  uint64       `json:"system"`  // PostgreSQL's system identifier, or 0 if the disk is empty
	Spared  bool         `json:"spared"`  // it was emptied on purpose, when a majority without it held every acknowledged write
	Trusted bool         `json:"trusted"` // it may lead even though most disks are empty
	Warm    bool         `json:"warm"`    // its PostgreSQL is running, so a promotion is quick
	Resting bool         `json:"resting"` // it shut down cleanly as the primary, and alone has the rows of unlogged tables
}

// Reading is a position that a running PostgreSQL reported: what a primary has flushed, or a standby has received.
type Reading struct {
	Position wal.Position `json:"position"`
	Number   uint64       `json:"number"` // a reading begins after the one before it has ended
}

// Local is what a node sees of its own PostgreSQL. Times are on the clock that Step is given.
type Local struct {
	Reached    Goal          // the last goal that was met
	Disk       Disk          // as of the last Seal
	QuietSince time.Duration // before the last Seal, no log had arrived or been written since
	Failed     Goal          // the last Lead that ended by itself
	Rebuilds   int           // how often the data has been replaced, counted before each replacement
	Reading    Reading
	Answers    uint64 // rises while PostgreSQL responds
	Stalled    bool   // a primary's commits have not been completing
	Stuck      bool   // they have stopped or its disk slows them all, for less long, on a machine that is not slow
	Slow       bool   // the machine is short of CPU, or its disk is slow
	Full       bool   // the disk is nearly full
	Leaving    bool   // it is shutting a primary down whose unlogged tables are of use only with the very end of its log
}

// Report is what a node tells its peers.
type Report struct {
	Term      uint32        `json:"term"`
	Informed  bool          `json:"informed"` // Term is at least that of any election in which it ever voted
	Voter     bool          `json:"voter"`    // it holds every acknowledged write that it ever held
	Suspects  bool          `json:"suspects"` // it wants a new term
	Sealed    bool          `json:"sealed"`   // it will never again acknowledge a write of an earlier term
	Disk      Disk          `json:"disk"`
	Quiet     time.Duration `json:"quiet"`
	Vote      int           `json:"vote"`
	Successor int           `json:"successor"` // whom a switchover wants to win this term
	Leading   bool          `json:"leading"`   // it won Term
	Ready     bool          `json:"ready"`     // and has been promoted
	Reading   Reading       `json:"reading"`
	Answers   uint64        `json:"answers"`
	Stalled   bool          `json:"stalled"`
	Stuck     bool          `json:"stuck"`
	Slow      bool          `json:"slow"`
	Full      bool          `json:"full"`
	JustWoke  bool          `json:"just_woke"` // its machine has stood still, and has hardly run since
	Leaving   bool          `json:"leaving"`   // no vote is cast without it
}
