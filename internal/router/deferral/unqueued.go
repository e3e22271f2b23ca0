package deferral

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/commit/xact"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A statement that locked a row without asking the queue would pass the row's tickets. So none is issued until its table is marked,
// and every router has ended the statements that began before it knew. From then on they all ask: for their rows, or for the whole
// table if no key names those.

// unqueued is what the present statement has of that.
type unqueued struct {
	leaves  []func() // count it out of those that a mark waits for
	roaming batch.Txn

	unseen []func() // as leaves, for the whole transaction; by participant, and nil where there was a mark
}

// enterUnseen has a store's first mark wait for a transaction whose dynamic SQL came before it, and so did not make it an outsider.
// That may lock any row, and later than its statement: by a cursor, or by a deferred trigger.
func (d *Deferral) enterUnseen(r *state.Request) {
	if !r.Opaque || !txn.TakesSnapshot(r.Kind) || r.NoTransaction {
		return
	}
	u := &d.unqueued
	for _, p := range d.Tx.Participants()[len(u.unseen):] {
		u.unseen = append(u.unseen, d.Tracker.EnterUnqueued(p.Store, store.AllTables))
	}
}

func (d *Deferral) endUnseen() {
	for _, leave := range d.unqueued.unseen {
		if leave != nil {
			leave()
		}
	}
	d.unqueued.unseen = nil
}

// lockableTables returns those in which a statement may lock rows that are there already.
func lockableTables(p *analyze.Plan) (tables []*catalog.Relation) {
	if p.Kind == analyze.Lock || p.Kind == analyze.DDL || p.Kind == analyze.Prepare {
		return nil
	}
	tables = slices.Clip(p.Locks)
	for _, change := range p.Changes {
		if !slices.Contains(tables, change.Table.Root) {
			tables = append(tables, change.Table.Root)
		}
	}
	return tables
}

// hasQueue says whether a table is hot or marked.
func (d *Deferral) hasQueue(table *catalog.Relation) bool {
	at := d.Tracker.Latest().Place(table.Group).Store
	return d.Stores.First().Last().State.Watched &&
		(at == nil || at.Last() == nil || xact.Queued(at.Last().State, table.Qualified) || d.hot.heat.Hot(table.Qualified))
}

// MustQueue is hasQueue for a statement that is about to lock rows. If it need not, a mark waits for its end.
func (d *Deferral) MustQueue(table *catalog.Relation) bool {
	return d.hot.heat.Hot(table.Qualified) || !d.enterUnqueued(table)
}

// enterUnqueued is false if the table may be marked.
func (d *Deferral) enterUnqueued(table *catalog.Relation) bool {
	at := d.Tracker.Latest().Place(table.Group).Store
	if at == nil || !at.Last().Valid() {
		return false
	}
	leave := d.Tracker.EnterUnqueued(at, table.Qualified)
	if leave != nil {
		d.unqueued.leaves = append(d.unqueued.leaves, leave)
	}
	return leave != nil
}

// roam waits until the queue has no tickets in these tables, but for slow ones whose rows the statement is not known to lock.
// That only spares those a failure, so the statement goes on if it cannot.
func (d *Deferral) roam(statement *state.Request, tables []*catalog.Relation) error {
	if len(tables) == 0 {
		return nil
	}
	r := &batch.Request{Request: queue.Request{Want: queue.Roam}}
	stores := make([]*store.Store, len(tables))
	for i, table := range tables {
		var err error
		if stores[i], err = d.Tx.Locate(table, true); err != nil {
			return err
		}
		r.Rows = append(r.Rows, shape.RowName(stores[i].Name, table.Qualified, nil))
	}
	if limit := d.Env.Timeouts.Lock; limit > 0 {
		r.Limit = max(limit, minLockTimeout)
	}
	ask := func() (batch.Reply, error) { return d.question(&d.unqueued.roaming, stores, r)() }
	reply, err := ask()
	late := reply.Verdict == queue.Impatient
	taken, known := d.takenOf(statement, tables, reply.Awaited)
	switch {
	case err != nil:
	case taken != nil && late:
		return errLockTimeout
	case taken != nil && !d.ticket.taken && !d.hasBeenGranted(taken): // it waits for those rows alone
		d.unqueued.roaming.End()
		if _, err := d.hold(stores, taken); err != nil {
			return err
		}
		return d.roam(statement, tables)
	case !known && r.Limit > 0:
		if r.Pin, r.Limit = true, 2*r.Limit; !late {
			r.Limit = 0
		}
		_, err = ask()
	case late:
		r.Limit = 0
		_, err = ask()
	}
	if err != nil {
		return d.Tx.Interruption()
	}
	return nil
}

// takenOf returns those of some rows that a statement is known to lock, and whether it is known to lock no others of them.
func (d *Deferral) takenOf(r *state.Request, tables []*catalog.Relation, rows []string) (taken []string, known bool) {
	if rows == nil {
		return nil, true
	}
	table, sql := shape.Range(r.Query.SQL, r.Plan, d.Tx.View.Catalog)
	if table == nil || d.Tx.View.Place(table.Group).Store == nil {
		return nil, false
	}
	at := d.Tx.View.Place(table.Group).Store
	told, err := d.describeElsewhere(at, r.Query.SQL, r.Query.ParamOIDs)
	if err != nil {
		return nil, false
	}
	p := d.runShared(at, wire.Query{
		SQL: sql, Once: true, Params: r.Query.Params, ParamFormats: r.Query.ParamFormats, ParamOIDs: told.paramOIDs, ResultFormats: []int16{pgtype.BinaryFormatCode},
	})
	if p.err != nil {
		return nil, false
	}
	for _, key := range p.results[0].Rows {
		if name := shape.RowName(at.Name, table.Qualified, key); slices.Contains(rows, name) {
			taken = with(taken, name)
		}
	}
	return taken, len(tables) == 1 && tables[0] == table
}

// queuedTables returns those of a statement's lockable tables for which it must ask the queue.
func (d *Deferral) queuedTables(r *state.Request) (tables []*catalog.Relation, err error) {
	if !d.Stores.First().Last().State.Watched {
		return nil, nil
	}
	for _, table := range lockableTables(r.Plan) {
		if at := d.Tracker.Latest().Place(table.Group).Store; at == nil || !at.Last().Valid() { // only a lease shows the marks
			if _, err := d.Tx.Locate(table, false); err != nil {
				return nil, err
			}
		}
		if d.MustQueue(table) {
			tables = append(tables, table)
		}
	}
	return tables, nil
}

// endUnqueued follows a statement, which has its locks by now.
func (d *Deferral) endUnqueued() {
	d.unqueued.roaming.End()
	for _, leave := range d.unqueued.leaves {
		leave()
	}
	d.unqueued.leaves = d.unqueued.leaves[:0]
}
