// Package deferral answers a transaction's writes to hot rows early, and commits them in a batch.
//
// A transaction that updates a hot row defers that update, and as many of its other writes as it can:
//
//	defer.go    chooses the statements, and answers them from rehearsals (rehearse_*.go)
//	made_ids.go lets those make the ids that no ticket can bring
//	firing.go   leaves their triggers to the batch
//	ticket.go   keeps the ids that the client is given after a deferred update in the order of the row's queue
//	interest.go has those who could take the last of a row wait for the open orders
//	claims.go   keeps the unique keys that it has taken when it gives its rows back
//	branch.go   lets a statement that cannot be deferred run while the update stays so
//	contained.go lets an upsert or a delete do so too
//	reads.go    lets a query do that, and has its answer confirmed
//	savepoints.go keeps statements deferred across those
//	undefer.go  runs deferred statements after all, ahead of any other that needs their rows
//	flush.go    is how they then run
//	hold.go     queues a statement that locks a hot row for itself
//	entrance.go keeps their lines from taking all connections, and short enough for a flip
//	guest.go    lets one that draws none of the members' ids have its row between two batches
//	unqueued.go queues one that names no row, and has the first ticket wait for any that has not queued
//	riders.go   answers such a holder's inserts, and sends them with its commit
//	own_rows.go lets it read its own rows without a barrier
//	disturb.go  makes deferred statements fail that another has not waited for
//	lockers.go  does so for a row that is locked and left as it was
//	calls.go    is about the statements of stored code that a router runs
//	pause.go    has a schema change wait for them
//	deferred.go commits: in a batch, if no store has both deferred and other writes of the transaction
package deferral

import (
	"slices"

	"cleave/internal/hot"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/clock"
	"cleave/internal/router/contention"
	"cleave/internal/router/keys"
	"cleave/internal/router/reply"
	"cleave/internal/router/sequences"
	"cleave/internal/router/settings"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Deferral does all that for one session.
type Deferral struct {
	*state.Session
	postponed
	Signs     Signs
	hot       *HotRows
	running   *state.Request // the client's present statement
	use       hotUse         // of that
	unqueued  unqueued
	origin    origin
	outputCut bool // at a hole that could not be filled

	run       func(*state.Request) (string, error) // the executor's
	clock     *clock.Clock
	keys      *keys.Checker
	sequences *sequences.Tracker
	keeper    *settings.Keeper
}

// postponed is what a transaction has put off, and its dealings with the queue.
type postponed struct {
	waiting *state.Request // for which MakeWay is running what is deferred

	ownBytes, sharedBytes int // see makeRoom

	items  []*deferred
	seen   []batch.Seen
	queue  batch.Txn
	ticket ticket
	claims claims
	reads  []batch.Read

	ownRowsRead []*OwnRows
	onlyEmptied []string // see noteEmptied

	holding
	entrance entrance
	visit
	footing    footing
	committing bool
	orphans    bool   // see mayOrphan
	metFeed    bool   // a statement has run at once only because its table is published
	metFlip    bool   // the router's backlog counts it
	broken     error  // an answer has turned out false, which no rollback to a savepoint can mend
	inside     func() // counts it out of those that a pause waits for; nil until it has passed the router's door
	resume     func() // ends the pause that its schema change has asked for

	counted   []string         // rows on which the router counts it
	contended []contention.Row // the same
	scarce    []string         // see shouldYield
	interests []func()         // end them
	study     study
	announced []string // tables
	bare      []bareLock
	unseenIn  []*txn.Participant // see hasUnseenLocks
	lockedIn  []string           // tables that it has locked, or locked rows of
}

// deferred is one statement.
type deferred struct {
	at     *store.Store
	table  *shape.Table
	script *script
	level  int // the number of the last savepoint before it

	mark  reply.Mark // where its results begin in the session's output
	hole  bool       // the client waits for them
	final bool       // its answer cannot be taken back
	ran   bool

	rows  []*ownRow // of an insert
	rides bool      // with its transaction's own commit

	claims bool // a key that another client could choose too

	drawsLast bool // see drawsAtCommit
	outdrawn  bool // a later insert would have drawn ids, and will never run

	request  state.Request // of an update
	template *template
	steps    []shape.Step
	tag      string
	place    int // among the open transactions at a row that runs low, from 1; see keepPlace
}

// ownRow is a row whose insert is deferred.
type ownRow struct {
	values  [][]byte
	hidden  []shape.Slot // whose values are still to be drawn
	parents []batch.Parent
	claims  []string // the values that it has of unique keys

	settings [][]byte // as in a shape.Row
}

// study is what a transaction teaches the habits of its statements.
type study struct {
	leading  []*hot.Habit // of the statements that may yet be followed by an update
	trailing []*hot.Habit // those of them that have come after an update, with none of a hot table since
	updates  []*hot.Habit // those of them that are updates themselves
	first    *hot.Habit   // of its first update by key
	tables   []string     // that it has updated by key
	sequel   hot.Sequel
	// It has run an insert that the rest of its kind will defer. If it wasted a ticket, they would all fail.
	floats           bool // see Afloat
	afloat           []*hot.Habit
	straggles        bool
	awaited, unknown bool // see guesses
}

func (item *deferred) isUpdate() bool { return item.rows == nil }

// doom keeps a transaction from committing if an error tells it to run again. It returns the error.
func (d *Deferral) doom(err error) error {
	if d.broken == nil && sqlstate.Of(err) == sqlstate.Retry {
		d.broken = err
	}
	return err
}

// Rereads says whether a pending statement would see a new value of a setting, should it have to run after all.
func (d *Deferral) Rereads(setting string) bool {
	return d.hasBuried() || d.has(func(item *deferred) bool {
		if item.isUpdate() {
			return slices.Contains(item.script.probe.Rereads, setting)
		}
		return slices.Contains(item.script.insertion.Rereads, setting)
	})
}

// pending yields the statements that have not run.
func (d *Deferral) pending(yield func(*deferred) bool) {
	for _, item := range d.items {
		if !item.ran && !yield(item) {
			return
		}
	}
}

func (d *Deferral) has(matches func(*deferred) bool) bool {
	return slices.ContainsFunc(d.items, func(item *deferred) bool { return !item.ran && matches(item) })
}

// Any says whether a statement has been answered and has not run.
func (d *Deferral) Any() bool { return d.has(func(*deferred) bool { return true }) }

// ordered says whether the client believes that it holds a row which it does not.
func (d *Deferral) ordered() bool { return d.has((*deferred).isUpdate) }

// updatedRows returns the rows of the pending updates.
func (d *Deferral) updatedRows() (rows []string) {
	for item := range d.pending {
		for _, step := range item.steps {
			if !slices.Contains(rows, step.Row) {
				rows = append(rows, step.Row)
			}
		}
	}
	return rows
}

// ownRows returns the pending rows of a table, with the definition that they have.
func (d *Deferral) ownRows(table string) (rows []*ownRow, def *shape.Table) {
	for item := range d.pending {
		if item.table.Table == table && item.rows != nil {
			rows, def = append(rows, item.rows...), item.table
		}
	}
	return rows, def
}

// owns says whether a pending row of a table has these values in these columns.
func (d *Deferral) owns(table *catalog.Relation, columns []*catalog.Column, values []string) bool {
	return d.has(func(item *deferred) bool { return item.hasRow(table, columns, values) })
}

func (item *deferred) hasRow(table *catalog.Relation, columns []*catalog.Column, values []string) bool {
	return item.table.Table == table.Qualified &&
		slices.ContainsFunc(item.rows, func(row *ownRow) bool { return slices.Equal(item.table.Texts(row.values, columns), values) })
}

// noteSeen keeps what the first rehearsal in a store has seen there. Drew says that the transaction has ids from it.
func (d *Deferral) noteSeen(seen batch.Seen, drew bool) {
	at := slices.IndexFunc(d.seen, func(s batch.Seen) bool { return s.Store == seen.Store })
	if at < 0 {
		at, d.seen = len(d.seen), append(d.seen, batch.Seen{Store: seen.Store, Disturbance: seen.Disturbance})
	}
	d.seen[at].Disturbance = min(d.seen[at].Disturbance, seen.Disturbance)
	if d.seen[at].Drawn = with(d.seen[at].Drawn, seen.Drawn...); drew && d.seen[at].Run == 0 {
		d.seen[at].Run = seen.Run
	}
}

func (d *Deferral) seenIn(at *store.Store) batch.Seen {
	if i := slices.IndexFunc(d.seen, func(s batch.Seen) bool { return s.Store == at.Name }); i >= 0 {
		return d.seen[i]
	}
	return batch.Seen{}
}

// End gives back all that a transaction has had for the sake of hot rows.
func (d *Deferral) End(committed bool) {
	d.cutAtHole()
	d.leaveEntrance()
	d.queue.Leave(committed)
	d.undoClaims(0)
	d.endUnqueued()
	d.endUnseen()
	d.leaveDoor()
	d.leaveRoom()
	if d.resume != nil {
		d.resume()
	}
	d.endInterests()
	for _, row := range d.scarce {
		d.hot.scarce.Delete(row)
	}
	if d.counted != nil {
		d.Contention.Leave(d.contended...)
	}
	if d.announced != nil {
		d.hot.heat.Undefer(d.announced...)
	}
	for _, habit := range d.study.leading {
		habit.Precedes("")
		habit.Leave()
	}
	d.postponed = postponed{}
}

// Init readies a session's. Run is for a statement that must run after all.
func (d *Deferral) Init(s *state.Session, rows *HotRows, run func(*state.Request) (string, error), k *settings.Keeper, c *clock.Clock, seq *sequences.Tracker, keys *keys.Checker) {
	*d = Deferral{Session: s, hot: rows, run: run, keeper: k, clock: c, sequences: seq, keys: keys}
	d.Signs = Signs{Kindled: &rows.heat.Kindled, Deferring: &rows.door.Occupied}
}

// Dropped keeps what is deferred, which is on no connection. A statement that has had its turn to draw cannot have another.
func (d *Deferral) Dropped(p *txn.Participant) {
	if p.Soiled && p.Writer {
		_ = d.doom(errPassed)
	}
}
