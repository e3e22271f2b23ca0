// Package txn is a transaction over several stores. It knows nothing of clients or their protocol.
//
// A Tx has a Participant in each store that it uses. It alone borrows their connections, begins and ends their
// transactions (participant.go), carries the fence (fence.go), passes the barrier (barrier.go, snapshot.go) and commits
// (commit.go). Whatever goes wrong, Explain says whether anything can have been applied (outcome.go).
//
// A statement is run in four steps: Locate its tables, AwaitBarrier, NoteUse, and Open the participant, queue the statement
// and Send. NoteLearnt follows it. Exec does the fourth step for the router's own queries.
package txn

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"cleave/internal/base/rpc"
	"cleave/internal/commit/barrier"
	"cleave/internal/commit/cut"
	"cleave/internal/commit/receipt"
	"cleave/internal/commit/xact"
	"cleave/internal/cross/oidmap"
	"cleave/internal/pg/wire"
	"cleave/internal/router/view"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// Cluster is what the transactions of one process share.
type Cluster struct {
	life      context.Context
	tracker   *view.Tracker
	stores    *store.Set
	pools     *pool.Pools
	oids      *oidmap.Maps
	committer *xact.Committer
	receipts  *receipt.Finder
	barrier   *barrier.Barrier
	marker    *xact.Marker
	cutter    *cut.Cutter
	ceilings  store.ByStore[ceilings]
	keeper    atomic.Pointer[rpc.Client] // see ShareDraws
	token     func() string

	farReaching *lru.Cache[string, struct{}] // see storesInReach

	schemaChanges atomic.Uint64 // made through this process, which its catalog may not show yet
	unlisted      atomic.Uint64 // those of them that it may not show even when their clients are answered
	registered    sync.Map      // id -> *Tx

	hopes store.ByStore[atomic.Int32] // see hopeWeight
}

// NewCluster returns a Cluster that works until life ends.
func NewCluster(life context.Context, tracker *view.Tracker, pools *pool.Pools, oids *oidmap.Maps, token func() string) *Cluster {
	stores := tracker.Stores
	c := &Cluster{
		life: life, tracker: tracker, stores: stores, pools: pools, oids: oids, token: token,
		committer: xact.NewCommitter(stores, token), receipts: receipt.NewFinder(),
		barrier: barrier.New(stores), marker: xact.NewMarker(stores),
	}
	c.farReaching, _ = lru.New[string, struct{}](farReachingShapes)
	c.cutter = cut.New(stores, c.barrier)
	c.ceilings.Init = func(at *store.Store, of *ceilings) { of.init(at, token, &c.keeper) }
	return c
}

// ForBatches returns what the process's batches must share with its other transactions.
func (c *Cluster) ForBatches() (*xact.Committer, *barrier.Barrier) { return c.committer, c.barrier }

// Cutter is the process's own.
func (c *Cluster) Cutter() *cut.Cutter { return c.cutter }

// Session is whoever a Tx runs for. It knows what the connections must be like, and the Tx knows when.
type Session interface {
	// Borrow returns a connection with the session's login and settings. One that comes with an error is taken too.
	Borrow(*store.Store, pool.Claim) (*pool.Conn, error)
	// Pinned says whether the session keeps a connection to a store between transactions.
	Pinned(*store.Store) bool
	// BeginImplicit begins its transaction, unless one is open. No participant is begun outside one, where nothing would end it.
	BeginImplicit()
	// CatchUp queues, after BEGIN, the settings and savepoints that a participant has missed.
	CatchUp(*Participant)
	// Opened may queue more ahead of the next statement.
	Opened(*Participant)
	// Answered follows each pipeline.
	Answered(*pool.Conn)
	// Executed follows each try of Exec, whose queries may have fired triggers.
	Executed([]wire.Result)
	// Moving says that a statement is about to use a group that may soon change stores.
	Moving(view.Place)
	// Committing may queue more behind the COMMIT of a participant that needs no other.
	Committing(*Participant)
	// Settle comes before a connection goes back, if the transaction has changed settings.
	Settle(*Participant)
	// KeepsLocks pins a connection on which code that no plan showed has taken a lock for the session, and says whether it has.
	KeepsLocks(*Participant) bool
	// ModeMayEnd says whether a SET TRANSACTION has run under a savepoint that is still open.
	ModeMayEnd() bool
	// Importer says how the transaction begins on a cut that it shares, or false if it needs one of its own.
	Importer() (Importer, bool)
	// Adopted is told of a connection that was lent to that Importer, and says whether it still suits the session, once it has run some queries.
	Adopted(Importer, *pool.Conn) (owed []wire.Query, fits bool)
	// Spares says whether a version of the schema has left alone all that a plan reaches.
	Spares(version int64, plan *analyze.Plan) bool
	// Dropped says that a participant has been rolled back, to begin again.
	Dropped(*Participant)
}

// The isolation levels that differ from READ COMMITTED.
const (
	RepeatableRead = "repeatable read"
	Serializable   = "serializable"
)

// Tx runs one transaction after another. Only Interrupt may be called from another goroutine, unless a method says more.
type Tx struct {
	Traits
	View    *view.View            // as of the current statement
	Outcome Outcome               // of the current statement; it outlasts the transaction, so the session resets it
	Trace   atomic.Pointer[Trace] // of the current statement, if slow ones are logged

	interrupts
	cluster *Cluster
	session Session
	notices wire.Sink // of commits

	participants []*Participant
	entered      []entry // the groups that it has written or locked
	reads        reads
}

// Traits are what a transaction has been found to be like. Forget clears them.
type Traits struct {
	Started   time.Time
	Alone     bool          // it is one statement
	Statement *analyze.Plan // the last to have begun
	Begin     string        // the statement that starts it in a store
	Isolation string
	Queried   bool         // a statement has taken a snapshot
	Frozen    *view.View   // the view when its snapshots were taken, unless it is READ COMMITTED
	SerialAt  *store.Store // the one store whose tables a SERIALIZABLE transaction uses
	reach     reach
	imports   *imports // nil unless it shares a cut

	Untranslated    bool // for now it sends and reads no OID, so it need not wait for a store's map of them
	ChangedSchema   bool
	MayHaveRenamed  bool // by those changes
	ChangedSettings bool // in a store
	SettingsLast    bool // some of those changes may outlast it
	SetLocally      bool // the router has answered some by itself
	AsksLate        bool // a deferred trigger may ask for the text of its COMMIT
	EndedMode       bool // it has released a savepoint under which it was READ ONLY
	ResetAll        bool // which takes the router's own settings too, in each participant that replays it

	catalog *catalog.Catalog // its own, once it has added a key between stores
}

// New returns a Tx with no transaction under way.
func (c *Cluster) New(session Session, notices wire.Sink) *Tx {
	tx := &Tx{cluster: c, session: session, notices: notices}
	tx.Rearm()
	return tx
}

// Participants returns one for each store that the transaction has asked about. The caller must not change the list.
func (tx *Tx) Participants() []*Participant { return tx.participants }

// Participant returns the transaction's participant in a store, which has no connection until it is opened.
func (tx *Tx) Participant(at *store.Store) *Participant {
	for _, p := range tx.participants {
		if p.Store == at {
			return p
		}
	}
	p := &Participant{Store: at}
	tx.participants = append(tx.participants, p)
	return p
}

// Connected says whether any participant has a connection, other than in reserve.
func (tx *Tx) Connected() bool {
	return slices.ContainsFunc(tx.participants, func(p *Participant) bool { return p.conn != nil && !p.reserved })
}

// Begun returns the participants that have a transaction open in their store.
func (tx *Tx) Begun() []*Participant {
	return slices.DeleteFunc(slices.Clone(tx.participants), func(p *Participant) bool { return !p.begun })
}

// BegunAt says whether the transaction is open in a store.
func (tx *Tx) BegunAt(at *store.Store) bool {
	return slices.ContainsFunc(tx.participants, func(p *Participant) bool { return p.Store == at && p.begun })
}

// HasWritten says whether the transaction has a participant in a store that must commit with it.
func (tx *Tx) HasWritten(at *store.Store) bool {
	return slices.ContainsFunc(tx.participants, func(p *Participant) bool { return p.Store == at && p.begun && (p.Writer || p.Locker) })
}

// Owe has a query go ahead of the next statement in each participant that has begun, but for one.
func (tx *Tx) Owe(q wire.Query, except *Participant) {
	for _, p := range tx.participants {
		if p.begun && p != except {
			p.Owe(q)
		}
	}
}

// Forget gives back all that a transaction held, once it has ended in every store.
func (tx *Tx) Forget() {
	for _, p := range tx.participants {
		tx.Release(p)
	}
	if tx.imports != nil {
		tx.endImports()
	}
	tx.LeaveGroups(0)
	tx.reads.forget()
	clear(tx.participants)
	tx.participants, tx.Traits = tx.participants[:0], Traits{}
}
