package router

import (
	"time"

	"cleave/internal/cross/join"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
)

// executor runs statements in the stores, and commits their writes.
type executor struct {
	*sessionState
	parts

	client     peer
	relay      relay
	joinMemory *join.Memory

	// These last as long as a transaction.
	conns      byStore[connNotes]
	portals    map[string]*lockingPortal
	selectedID bool     // its client may know its id
	signals    []string // that a statement has left to the router
}

// parts are a session's mechanisms. Each may use those above it.
type parts struct {
	keeper    *settingsKeeper
	clock     *clock
	sequences *sequences
	keys      *foreignKeys
	ddl       *ddl
	deferral  *deferral
}

// peer is the side of a session that speaks with its client.
type peer interface {
	// reader has the client's messages, for COPY.
	reader() *wire.Reader
	// setReadDeadline cuts a wait for them short.
	setReadDeadline(time.Time) error
	// convoyFor returns the client's next reads if they can go along with one, or nil.
	convoyFor(*txn.Participant, *request) followers
	// signalSession does for a session's process id what pg_cancel_backend or pg_terminate_backend does.
	signalSession(pid uint32, terminate bool) error
}

// connNotes last only as long as a participant's present connection.
type connNotes struct {
	ranAhead  int  // savepoints that the router has made there for itself
	ranOpaque bool // it has run a statement whose tables are not all known
	firesLate bool // it may have a deferred trigger that must not wait for the commit
}

// start readies a session's.
func (x *executor) start(s *sessionState, all parts, client peer, memory *join.Memory) {
	*x = executor{sessionState: s, parts: all, client: client, relay: relay{x: x}, joinMemory: memory, conns: newByStore[connNotes](s)}
}

// sink passes a store's replies on to the client.
func (x *executor) sink() wire.Sink { return &x.relay }

// dropped implements state.Part.
func (x *executor) dropped(p *txn.Participant) { x.conns.forget(p) }

// end implements state.Part.
func (x *executor) end(bool) {
	clear(x.conns)
	x.portals, x.selectedID, x.signals = nil, false, nil
}

// ownSavepoints counts those that the router has made for itself in a participant.
func (x *executor) ownSavepoints(p *txn.Participant) int { return x.conns.of(p).ranAhead }

// countSavepoint adds one.
func (x *executor) countSavepoint(p *txn.Participant) { x.conns.of(p).ranAhead++ }

// describePortal has a participant describe one of its portals to the client.
func (x *executor) describePortal(p *txn.Participant, name string) error {
	p.Conn().QueueDescribePortal(name)
	x.relay.simple = false
	_, err := x.tx.Send(p, &x.relay)
	return err
}
