// Package exec runs a statement in the stores that own its tables, and commits a transaction's writes.
//
// program.go is the loop that runs every statement, run.go the way to its stores, and commit.go that of every commit. Each other file is one strategy, or one guard.
package exec

import (
	"time"

	"cleave/internal/cross/join"
	"cleave/internal/pg/wire"
	"cleave/internal/router/clock"
	"cleave/internal/router/ddl"
	"cleave/internal/router/deferral"
	"cleave/internal/router/keys"
	"cleave/internal/router/sequences"
	"cleave/internal/router/settings"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// Executor runs statements in the stores, and commits their writes.
type Executor struct {
	*state.Session
	Parts

	client     Client
	*replies           // of the present call
	between    replies // for what runs outside any, such as the commit at a Sync
	joinMemory *join.Memory
	lanes      *ReadLanes

	// These last as long as a transaction.
	conns     state.ByStore[connNotes]
	unchecked []unchecked
	portals   map[string]*lockingPortal
	shown     shown
	signals   []string // that a statement has left to the router

	outside   outside
	lastPoint time.Time // when its last read by key beside a sale ended
}

// Parts are a session's mechanisms. Each may use those above it.
type Parts struct {
	Keeper    *settings.Keeper
	Clock     *clock.Clock
	Sequences *sequences.Tracker
	Keys      *keys.Checker
	DDL       *ddl.Runner
	Deferral  *deferral.Deferral
}

// Client is the side of a session that speaks with its client.
type Client interface {
	// reader has the client's messages, for COPY.
	Reader() *wire.Reader
	// SetReadDeadline cuts a wait for them short.
	SetReadDeadline(time.Time) error
	// FollowersOf returns the client's next reads if they can go along with one, or nil.
	FollowersOf(*txn.Participant, *state.Request) state.Followers
	// SignalSession does for a session's process id what pg_cancel_backend or pg_terminate_backend does.
	SignalSession(pid uint32, terminate bool) (found bool, _ error)
}

// connNotes last only as long as a participant's present connection.
type connNotes struct {
	ranAhead    int  // savepoints that the router has made there for itself
	ranOpaque   bool // it has run a statement whose tables are not all known
	ranComputed bool // or one whose dynamic SQL is computed
	hidReads    bool // or one that may have opened a cursor on temporary relations
	bookmarked  bool // it has had a savepoint ahead of a read
	firesLate   bool // it may have a deferred trigger that must not wait for the commit
}

// Init readies a session's.
func (x *Executor) Init(s *state.Session, all Parts, client Client, memory *join.Memory, lanes *ReadLanes) {
	*x = Executor{Session: s, Parts: all, client: client, joinMemory: memory, lanes: lanes, conns: state.NewByStore[connNotes](s)}
	x.replies, x.between.relay = &x.between, relay{x: x, of: &x.between}
}

// Sink passes the notices of a commit on to the client.
func (x *Executor) Sink() wire.Sink { return &x.between.relay }

// Dropped implements state.Part.
func (x *Executor) Dropped(p *txn.Participant) {
	if x.conns.Forget(p); x.scans != nil && x.scans.in == p {
		x.scans = nil
	}
}

// End implements state.Part.
func (x *Executor) End(bool) {
	x.reviewUnchecked()
	x.conns.Clear()
	x.portals, x.shown, x.signals, x.scans, x.failedScans = nil, shown{}, nil, nil, nil
}

// OwnSavepoints counts those that the router has made for itself in a participant.
func (x *Executor) OwnSavepoints(p *txn.Participant) int { return x.conns.Of(p).ranAhead }

// CountSavepoint adds one.
func (x *Executor) CountSavepoint(p *txn.Participant) { x.conns.Of(p).ranAhead++ }

// DescribePortal has a participant describe one of its portals to the client.
func (x *Executor) DescribePortal(p *txn.Participant, name string) error {
	p.Conn().QueueDescribePortal(name, x.Cursors[name].Origins)
	x.relay.simple = false
	err := x.Tx.Send(p, &x.relay)
	return err
}
