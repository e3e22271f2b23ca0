package exec

import (
	"cmp"
	"slices"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A flip waits for no reader, so it can overtake a read that is on its way to the old owner, or waits for a lock there.
// The store refuses that read, which would undo all that the transaction has done there. So while a table may flip,
// a statement with such a read runs under a savepoint, and again in the new owner if it is refused.

var (
	setBookmark     = wire.Query{SQL: "SAVEPOINT cleave_read"}
	backToBookmark  = wire.Query{SQL: "ROLLBACK TO cleave_read"}
	releaseBookmark = wire.Query{SQL: "RELEASE cleave_read"}
)

// bookmarks are the participants that have a savepoint just before a read. They are nil if it cannot be repeated that way.
type bookmarks []*txn.Participant

func (x *Executor) bookmarkRead(r *state.Request, homes []*store.Store, givesWay bool) (b bookmarks) {
	if !givesWay && (!x.Repeatable(r) || r.OwnTime || !slices.ContainsFunc(r.Reads, x.Tx.MayBeOvertaken) && (!r.SequenceScan || !slices.ContainsFunc(r.Sequences, x.Tx.MayBeOvertaken))) ||
		slices.ContainsFunc(homes, func(at *store.Store) bool { return x.Pinned[at] != nil && !x.Tx.BegunAt(at) }) ||
		slices.ContainsFunc(homes, x.Tx.BegunAt) && !x.MayNest(r.Plan) {
		return nil
	}
	for _, at := range homes {
		b = x.addBookmark(b, x.Tx.Participant(at))
	}
	return b
}

// stuckGroups returns those to whose flips a statement that has just been routed can give way.
func (x *Executor) stuckGroups(r *state.Request, homes []*store.Store, entered int) []int {
	groups := x.Tx.StuckGroups(entered)
	if groups == nil || r.Alone || r.OwnTime || r.State.CatchesCancel || len(homes) > 1 || x.Pinned[homes[0]] != nil ||
		!x.Repeatable(r) && (!x.onlyAnswers(r) || !strategy.Transparent(r.Plan) || len(r.Sequences) > 0) || x.Tx.BegunAt(homes[0]) && !x.MayNest(r.Plan) {
		return nil
	}
	return groups
}

func (x *Executor) runGivingWay(stuck []int, homes []*store.Store, r *state.Request) (tag string, err error) {
	if stuck == nil {
		return x.runIn(homes, r)
	}
	err = x.Tx.GivingWay(stuck, func(maySend func() (bool, error)) error {
		return x.Out.Provided(maySend, func() (stands bool, err error) {
			tag, err = x.runIn(homes, r)
			return true, err
		})
	})
	return tag, err
}

// Repeatable says whether a rollback to a savepoint takes back all that a statement has done, but for gaps in sequences.
func (x *Executor) Repeatable(r *state.Request) bool {
	if r.Kind >= analyze.Insert && r.Kind <= analyze.Merge || r.Outside != "" {
		return strategy.Transparent(r.Plan) && !r.State.SetsSequences
	}
	return x.onlyAnswers(r) && !r.MayWrite && len(r.Locks) == 0 && (len(r.Sequences) == 0 || r.SequenceScan)
}

func (x *Executor) addBookmark(b bookmarks, p *txn.Participant) bookmarks {
	if !p.Begun() {
		return b
	}
	p.Owe(setBookmark)
	x.conns.Of(p).bookmarked = true
	return append(b, p)
}

// remaining leaves out the participants that the statement has begun anew, as a lone join does for its cut.
func (x *Executor) remaining(b bookmarks) bookmarks {
	return slices.DeleteFunc(b, func(p *txn.Participant) bool { return !x.conns.Of(p).bookmarked })
}

func (b bookmarks) release() {
	for _, p := range b {
		p.Owe(releaseBookmark)
	}
}

// runsOf returns what is to be confirmed of a statement that has just been routed.
func (x *Executor) runsOf(r *state.Request, homes []*store.Store) []txn.Run {
	later := func() []*catalog.Relation {
		if c := cmp.Or(r.Followers, x.relay.followers); c != nil {
			return c.Tables()
		}
		return nil
	}
	runs := make([]txn.Run, len(homes))
	for i, at := range homes {
		runs[i] = txn.Run{At: at, Routed: x.Tx.View, Plan: r.Plan, Direct: len(homes) == 1, Later: later}
	}
	return runs
}

// queueReadCounts goes ahead of a statement, so that a flip does not fail it for what its connection has read earlier.
func (x *Executor) queueReadCounts(p *txn.Participant, r *state.Request) {
	hidden := txn.HidesReads(r.Plan) || r.Temp || r.Kind == analyze.Fetch && x.conns.Of(p).hidReads
	if !hidden || !p.Begun() || !txn.TakesSnapshot(r.Kind) {
		return
	}
	if x.conns.Of(p).hidReads = true; x.Tx.View.AnyMoving() {
		p.Conn().QueueSilent(new(wire.Text(`SELECT cleave.count_reads($1)`, x.Token())))
	}
}

// queueStay goes ahead of a statement. A cursor WITH HOLD reads past its snapshot inside the commit, too late to be confirmed.
func (x *Executor) queueStay(p *txn.Participant, r *state.Request) {
	if !r.Hold {
		return
	}
	if used := slices.Concat(txn.Rereads(x.Tx.View, r.Plan), r.Sequences); len(used) > 0 || r.Opaque || r.Unknown {
		p.Conn().QueueSilent(new(x.Tx.StayQuery(p, used...)))
	}
}

// enterForHold keeps such a cursor from beginning during a flip, which would refuse it.
func (x *Executor) enterForHold(r *state.Request) error {
	if !r.Hold {
		return nil
	}
	for _, rel := range txn.Rereads(x.Tx.View, r.Plan) {
		if _, err := x.Tx.Locate(rel, true); err != nil {
			return err
		}
	}
	return nil
}

// enterForHiddenReads has a flip wait for a procedure that commits, if its dynamic SQL could call a function that reads the group.
// That spares it the refusal of its next transaction.
func (x *Executor) enterForHiddenReads(r *state.Request, home *store.Store) error {
	if !r.Commits || !r.Opaque || !x.Tx.View.AnyMoving() {
		return nil
	}
	for _, rel := range x.Tx.View.Analyzer.ReadByFunctions(r.Path) {
		if place := x.Tx.View.Place(rel.Group); place.Store == home && place.Peer != "" {
			if _, err := x.Tx.Locate(rel, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeBack undoes a read that a store has refused, and says whether it could.
func (x *Executor) takeBack(b bookmarks, refusal error) bool {
	if b == nil || sqlstate.Of(refusal) != sqlstate.StaleEpoch {
		return false
	}
	for _, p := range b {
		if _, err := x.Tx.Exec(p, backToBookmark, releaseBookmark); err != nil {
			return false
		}
		x.Clock.Undone(p)
		p.ForgetGuards()
	}
	return true
}

// dropUnmarked gives up the participants that a failed statement has begun.
func (x *Executor) dropUnmarked(homes []*store.Store, b bookmarks) {
	for _, at := range homes {
		if p := x.Tx.Participant(at); !slices.Contains(b, p) {
			x.Tx.Drop(p)
		}
	}
}

// ReadForKey runs a foreign key's queries in the transaction, wherever the table is by then.
func (x *Executor) ReadForKey(p *txn.Participant, table *catalog.Relation, queries []wire.Query) ([]wire.Result, error) {
	for start := time.Now(); x.Tx.MayBeOvertaken(table); {
		homes := []*store.Store{p.Store}
		planned, untouched, b := x.Tx.View, x.Untouched(homes), x.addBookmark(nil, p)
		results, err := x.Tx.ExecRead(p, table, queries)
		if err == nil {
			b.release()
		}
		if sqlstate.Of(err) != sqlstate.StaleEpoch {
			return results, err
		}
		if passing, _ := x.Tx.Diagnose(err, homes, planned); !passing || !untouched && !x.takeBack(b, err) || !x.Tx.PauseSince(start) {
			return nil, err
		}
		x.dropUnmarked(homes, b)
		at, err := x.Tx.Locate(table, false)
		if err != nil {
			return nil, err
		}
		p = x.Tx.Participant(at)
	}
	return x.Tx.ExecRead(p, table, queries)
}
