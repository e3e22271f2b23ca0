package deferral

import (
	"context"
	"slices"
	"sync"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/hot"
	"cleave/internal/hot/batch"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A query that follows a deferred update must see the writes of all who have the row before it. It may run without the row if its
// tables are steady, and whoever locks the row then runs it again, and compares. Steadiness only spares it a failure.

const (
	oftenWithin = 2 * time.Second // of the last write, another makes a table unsteady
	unsteadyFor = 10 * time.Second

	lastReaderWithin = 1500 * time.Millisecond // of a table's turning unsteady, those that have relied on it are done
)

// These names are announced as tables are.
func reliedOn(table string) string { return "\x00read " + table }
func unsteady(table string) string { return "\x00unsteady " + table }

// writings is when a router's transactions have written each table.
type writings struct {
	mu     sync.Mutex
	tables map[string]struct{ last, often time.Time }
}

func (w *writings) note(tables []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.tables == nil || len(w.tables) > maxShapes {
		w.tables = map[string]struct{ last, often time.Time }{}
	}
	now := time.Now()
	for _, table := range tables {
		t := w.tables[table]
		if now.Sub(t.last) < oftenWithin {
			t.often = now
		}
		t.last = now
		w.tables[table] = t
	}
}

func (w *writings) areFrequent(table string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.tables[table].often) < unsteadyFor
}

// isSteady says whether a table is likely to stay as it is until the transaction commits, and looks the same from outside that.
func (d *Deferral) isSteady(table *catalog.Relation) bool {
	name, heat := table.Qualified, d.hot.heat
	return !d.hasReallyWritten(table) && !slices.Contains(d.pendingWrites(), name) &&
		!heat.HasDeferredWrites(name) && !heat.HasDeferredWrites(unsteady(name)) && !d.hot.writings.areFrequent(name) &&
		!d.guesses() && !slices.Contains(d.study.first.Expect().Writes, name)
}

// pendingWrites returns the tables that the pending statements will write, with their triggers.
func (d *Deferral) pendingWrites() (tables []string) {
	for item := range d.pending {
		if tables = with(tables, item.table.Table); item.isUpdate() {
			tables = with(tables, namesOf(item.request.Writes)...)
		}
	}
	return tables
}

func with(list []string, names ...string) []string {
	for _, name := range names {
		if !slices.Contains(list, name) {
			list = append(list, name)
		}
	}
	return list
}

func namesOf(relations []*catalog.Relation) (names []string) {
	for _, rel := range relations {
		names = append(names, rel.Qualified)
	}
	return names
}

// storeOf returns the one store that has all the relations, or nil.
func (d *Deferral) storeOf(relations []*catalog.Relation, writer bool) (only *store.Store, _ error) {
	for _, rel := range relations {
		at, err := d.Tx.Locate(rel, writer)
		if err != nil || only != nil && at != only {
			return nil, err
		}
		only = at
	}
	return only, nil
}

// readOutside runs queries of stored rows outside the transaction. It returns nil if they fail, or their tables move.
func (d *Deferral) readOutside(tables []*catalog.Relation, queries ...wire.Query) []wire.Result {
	at, _ := d.storeOf(tables, true) // as for a writer, a flip then waits. The statement itself meets any error again.
	if at == nil || d.Tx.AwaitBarrierAt(d.Tx.Context(), at, namesOf(tables)) != nil {
		return nil
	}
	g := at.Last()
	p := d.runShared(at, queries...)
	if p.err != nil || !g.Valid() || at.Vouch(d.Tx.Context(), g) != nil {
		logRehearsal(queries[len(queries)-1], p.err)
		return nil
	}
	d.Tx.Revealed(nil)
	return p.results
}

// rely keeps an answer from readOutside, for whoever locks the rows.
func (d *Deferral) rely(tables []*catalog.Relation, q wire.Query, ordered bool, result wire.Result) {
	settings, _ := d.keeper.RehearsalSettings() // the query has run under them
	read := batch.Read{Tables: namesOf(tables), Settings: settings.Values(), Query: q.Clone(), Ordered: ordered, Answer: batch.DigestOf(result, ordered)}
	for _, table := range tables {
		read.Groups = append(read.Groups, table.Group)
	}
	read.Query.Promise = nil
	d.reads = append(d.reads, read)
}

// confirmReads is for a transaction that has locked its rows itself.
func (d *Deferral) confirmReads() error {
	for _, read := range d.reads {
		at := d.Tx.View.Place(read.Groups[0]).Store
		if at == nil {
			return errOtherwise("A table that it has read has no owner.")
		}
		if err := d.Tx.AwaitBarrierAt(d.Tx.Context(), at, read.Tables); err != nil {
			return errOtherwise(err.Error())
		}
		results, err := d.hot.reread(d.Tx.Context(), at, d.Login, pool.NewSettings(read.Settings), []wire.Query{read.Query})
		if err != nil || batch.DigestOf(results[0], read.Ordered) != read.Answer {
			return errOtherwise(batch.Outread)
		}
	}
	return nil
}

// unlessOutread returns a statement's error, unless that may come of a value from a read which has since turned out false.
func (d *Deferral) unlessOutread(err error) error {
	if d.reads != nil && isStatementsOwn(err) {
		if otherwise := d.doom(d.confirmReads()); otherwise != nil {
			return otherwise
		}
	}
	return err
}

// reread implements batch.Cluster.Reread. After an error it returns the results before that.
func (h *HotRows) reread(ctx context.Context, at *store.Store, login auth.Login, settings *pool.Settings, queries []wire.Query) (results []wire.Result, err error) {
	g, err := at.AwaitBriefly(ctx)
	if err != nil {
		return nil, err
	}
	tx := h.Transactions.New(nil, nil)
	tx.View = h.Tracker.Latest()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { tx.Interrupt(context.Cause(ctx)) })
	err = tx.Outside(at, login, settings, func(conn *pool.Conn) (err error) {
		conn.QueueSilent(new(wire.Text(beginRehearsals, tx.View.Epochs)))
		results, err = conn.Exec(ctx, queries...)
		return err
	})
	if err == nil {
		err = at.Vouch(ctx, g)
	}
	return results, err
}

// announceReads comes before a read of steady tables. The first such waits until their writers must have heard of it.
func (d *Deferral) announceReads(tables []*catalog.Relation) {
	var wait time.Duration
	for _, table := range tables {
		d.announce(reliedOn(table.Qualified))
		wait = max(wait, hot.SpreadsIn-d.hot.heat.DeferredFor(reliedOn(table.Qualified)))
	}
	if wait > 0 {
		sleep.For(d.Tx.Context(), wait)
	}
}

// spareReaders comes before writes of these tables are committed. If deferring transactions have read one, it waits for those.
// If that is often so, it has the next ones lock their rows before they read it.
func (d *Deferral) spareReaders(tables []string) {
	heat := d.hot.heat
	for _, name := range tables {
		if !heat.HasDeferredWrites(reliedOn(name)) && !heat.HasDeferredWrites(unsteady(name)) {
			continue
		}
		if d.hot.writings.areFrequent(name) {
			d.announce(unsteady(name))
		}
		if d.resume == nil && !d.ticket.taken && d.held == nil && !d.blocksHolders() && heat.DeferredFor(unsteady(name)) < lastReaderWithin {
			d.leaveDoor() // or it would wait for itself
			ctx, cancel := d.withinLockTimeout()
			d.resume = d.hot.pause.Begin(ctx)
			cancel()
		}
	}
}
