package deferral

import (
	"math/rand/v2"
	"slices"
	"strconv"

	"cleave/internal/base/shortcut"
	"cleave/internal/commit/xact"
	"cleave/internal/cross/foreignkey"
	"cleave/internal/hot"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/router/keys"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A statement that cannot be deferred may still run while an earlier update is, if it learns nothing of other transactions' rows.
// That is an insert that reads no table, whatever its defaults, policies and triggers, or a statement that is confined to rows which its
// transaction has inserted. PostgreSQL's own locks then keep its answer true until the commit. Its participant is a branch: the router
// prepares that, and the batch decides it.
//
// Its ids must follow the order of the row. So it draws them under a ticket and in its turn, and the batch finishes the branch in that order.

// branchOut readies a statement to run while updates stay deferred. If it cannot, it says why.
func (d *Deferral) branchOut(r *state.Request) (shape.Obstacle, error) {
	if r != d.running || !d.ordered() || d.holds() || r.Notifies || d.use.obstacle == shape.ErrLogged || !d.learnsNothing(r) || slices.ContainsFunc(r.Writes, strategy.HasDeferrableTrigger) ||
		d.Off.Has(shortcut.Branches) {
		return shape.ErrReadsOn, nil
	}
	if len(d.Tx.Savepoints()) > 0 { // its client could go on with what an error or an undone success has told it
		return shape.ErrSavepoint, nil
	}
	at, err := d.storeOf(slices.Concat(r.Reads, r.Writes, r.Sequences), true)
	switch {
	case at == nil || !at.Last().State.CanPrepare || d.unpreparable():
		return shape.ErrReadsOn, err
	case publishes(at, namesOf(r.Writes)):
		return shape.ErrPublished, nil
	case d.has(func(item *deferred) bool { return item.isUpdate() && (item.at == at || d.Tx.HasWritten(item.at)) }):
		return shape.ErrSameStore, nil
	case d.has(func(item *deferred) bool {
		return item.isUpdate() && refers(r, item, func(*catalog.ForeignKey) bool { return true })
	}):
		return shape.ErrRefers, nil // its key's lock would hold up the row's holders
	case (len(r.Sequences) > 0 || d.use.containedWrite.ContainedWrite != nil) && d.mayUpdateAfter(r):
		return shape.ErrBetween, nil // a further row may have had later ids by then
	}
	draws := namesOf(slices.DeleteFunc(slices.Clone(r.Sequences), func(sequence *catalog.Relation) bool { return sequence.Cached }))
	if e := d.use.containedWrite; e.ContainedWrite != nil {
		draws = append(draws, "\x00rows of "+e.Table.Qualified)
	}
	if draws != nil {
		d.ticket.drawing = draws
		if ok, err := d.revealIDs(); !ok {
			return shape.ErrNoTicket, err
		}
	}
	inexact := func(key *catalog.ForeignKey) bool { return !foreignkey.Exact(key) }
	if err := d.runDeferredInserts(func(item *deferred) bool { return item.at == at || refers(r, item, inexact) }); err != nil || !d.ordered() {
		return "", err
	}
	d.keys.Enforcer().Promised = d.isPromised
	return "", d.awaitDraw(at, draws)
}

// publishes says whether a feed may read any of a store's tables. It must get their rows in the order of the hot rows, which branches do not keep.
func publishes(at *store.Store, tables []string) bool {
	g := at.Last()
	return g != nil && slices.ContainsFunc(tables, g.State.Publishes)
}

// refers says whether a statement writes a table that has such a key to a pending statement's table.
func refers(r *state.Request, item *deferred, such func(*catalog.ForeignKey) bool) bool {
	var has func(*catalog.Relation) bool
	has = func(table *catalog.Relation) bool {
		return slices.ContainsFunc(table.Children, has) || slices.ContainsFunc(table.ForeignKeys, func(key *catalog.ForeignKey) bool {
			return key.Parent.Root.Qualified == item.table.Table && (key.Parent != key.Parent.Root || such(key))
		})
	}
	return slices.ContainsFunc(r.Writes, has)
}

// isPromised says whether a parent is a pending row, which the same decision will commit.
func (d *Deferral) isPromised(key *catalog.ForeignKey, token string) bool {
	rows, def := d.ownRows(key.Parent.Qualified)
	return foreignkey.Exact(key) && slices.ContainsFunc(rows, func(row *ownRow) bool {
		values := def.Texts(row.values, key.ParentColumns)
		return values != nil && foreignkey.Token(values) == token
	})
}

func (d *Deferral) learnsNothing(r *state.Request) bool {
	u := &d.use
	switch {
	case r.LastValue || r.State.SetsSequences || r.State.Handles || takesParents(r.Plan, d.hasPendingChild):
		return false
	case d.mayRunContainedWrite():
		return true
	case r.Kind == analyze.Insert:
		return len(r.Reads)+len(r.Locks)+len(r.Changes) == 0
	case u.template == nil || len(r.Rereads)+len(r.Steady)+len(r.Locks) > 0:
		return false
	case u.Kind == shape.Read:
		return u.reading != nil && !r.State.Calls && len(r.Sequences) == 0 && d.readsOnly(r) && !slices.Contains(u.reading.Confined(&u.query, d.hasStored, seesOrphans), false)
	}
	return u.Kind == shape.Update && len(r.Changes) == 1 && !keys.NamesParents(r.Changes[0]) && slices.Equal(r.Reads, []*catalog.Relation{u.Table}) &&
		u.ChangesOwn(&u.query, d.hasStored)
}

// seesOrphans is for a query that really runs.
func seesOrphans(*catalog.ForeignKey, string) bool { return true }

func (d *Deferral) hasPendingChild(key *catalog.ForeignKey) bool {
	return d.has(func(item *deferred) bool { return item.table.Table == key.Child.Root.Qualified })
}

// hasStored says whether the transaction is known to have inserted the row with a value in a unique column. If that is pending, it will run first.
func (d *Deferral) hasStored(table *catalog.Relation, column *catalog.Column, value string) bool {
	only, values := []*catalog.Column{column}, []string{value}
	return d.owns(table, only, values) || !d.footing.lost && slices.ContainsFunc(d.footing.stored, func(item *deferred) bool { return item.hasRow(table, only, values) }) ||
		slices.ContainsFunc(table.ReferencedBy, func(key *catalog.ForeignKey) bool {
			return slices.Equal(key.ParentColumns, only) && d.keys.Enforcer().Inserted(key, values)
		})
}

// mayUpdateAfter takes that for granted of a new statement, unless to lock the rows now would fail the tickets behind the transaction's.
func (d *Deferral) mayUpdateAfter(r *state.Request) bool {
	led, known := d.habitOf(r).ComesBetween(d.hot.heat, d.guesses)
	return led || !known && (!d.ticket.drew || d.ticket.pioneer)
}

// habitOf returns a statement's, which it may be the first to need.
func (d *Deferral) habitOf(r *state.Request) *hot.Habit {
	if d.use.template != nil {
		if d.use.Kind == shape.Lock { // as a deletion is studied
			d.study.leadUnlessAfloat(d.use.habit)
		}
		return d.use.habit
	}
	habit := &hot.Habit{}
	if earlier, found, _ := d.hot.habits.PeekOrAdd(r.Shape, habit); found {
		habit = earlier
	}
	d.study.leadUnlessAfloat(habit)
	return habit
}

// awaitDraw has a statement wait, in its store, until those ahead on the transaction's rows have drawn from its sequences.
func (d *Deferral) awaitDraw(at *store.Store, sequences []string) error {
	if sequences == nil {
		return nil
	}
	if d.relationNamed(sequences[0]) != nil { // and not only a self-contained write's rows
		d.ticket.branchIn(at)
	}
	p := d.Tx.Participant(at)
	p.Soiled = true
	if _, err := d.Tx.Exec(p, d.ticket.newBaton()); err != nil {
		return err
	}
	wait, err := d.askToDraw(sequences)
	if wait != nil {
		p.Owe(*wait)
	}
	return err
}

// newBaton returns the query that takes one.
func (k *ticket) newBaton() wire.Query {
	k.baton = -1<<62 - rand.Int64N(1<<62) //nolint:gosec // it need only differ from any other lock
	return wire.Text(`SELECT pg_catalog.pg_advisory_lock($1)`, strconv.FormatInt(k.baton, 10))
}

// askToDraw gets a turn for a transaction that has its baton. It returns the query that waits for those ahead, if there are any.
func (d *Deferral) askToDraw(sequences []string) (wait *wire.Query, _ error) {
	k := &d.ticket
	d.study.drewLive(sequences)
	k.later = d.yetToDraw(nil)
	stores, _ := d.places()
	reply, err := d.askQueue(stores, &batch.Request{Request: queue.Request{
		Want: queue.Draw, Ticketed: true, Sequences: sequences, Later: k.later, Baton: k.baton,
	}})
	if len(reply.Batons) > 0 {
		wait = new(awaitBatons(reply.Batons))
	}
	if k.turns++; err == nil && reply.Verdict != queue.Granted {
		return wait, d.doom(errPassed)
	}
	return wait, err
}

const dropBaton = `SELECT pg_catalog.pg_advisory_unlock($1)`

func awaitBatons(batons []int64) wire.Query {
	keys := make([]string, len(batons))
	for i, baton := range batons {
		keys[i] = strconv.FormatInt(baton, 10)
	}
	return wire.Text(`SELECT pg_catalog.pg_advisory_lock_shared(b), pg_catalog.pg_advisory_unlock_shared(b) FROM pg_catalog.unnest($1::pg_catalog.int8[]) b`, literal.Array(keys))
}

func (k *ticket) branchIn(at *store.Store) {
	if !slices.Contains(k.branches, at) {
		k.branches = append(k.branches, at)
	}
}

// QueueDrawn follows a statement in its pipeline, and lets the next one draw.
func (d *Deferral) QueueDrawn(p *txn.Participant) {
	if p.Soiled {
		p.Conn().QueueSilent(new(wire.Text(dropBaton, strconv.FormatInt(d.ticket.baton, 10))))
	}
}

// Drawn follows a statement. The participant is nil unless that has succeeded there.
func (d *Deferral) Drawn(p *txn.Participant) {
	if k := &d.ticket; k.drawing != nil {
		if k.drawing = nil; p != nil {
			p.Soiled = false
		}
		d.queue.Drawn(k.turns, false)
	}
}

// rankBranches leaves a ticket's branches to its batch. If it passed their barriers itself, all later tickets would wait for that.
func (d *Deferral) rankBranches(voters []*txn.Participant) {
	k := &d.ticket
	if len(k.later) > 0 {
		d.queue.Drawn(k.turns, true)
	}
	for _, p := range voters {
		if k.drew {
			p.Rank = &xact.Rank{Serial: k.serial}
		}
	}
}

func (d *Deferral) branchesOf(voters []*txn.Participant) (branches []batch.Branch) {
	for _, p := range voters {
		if p.Rank != nil {
			branches = append(branches, batch.Branch{At: p.Store.Name, GID: p.Rank.GID, IDs: slices.Contains(d.ticket.branches, p.Store)})
		}
	}
	return branches
}

func noteFinished(voters []*txn.Participant, stores []string) {
	for _, p := range voters {
		if p.Rank != nil {
			p.Rank.Finished = slices.Contains(stores, p.Store.Name)
		}
	}
}
