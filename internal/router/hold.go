package router

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

var errLockTimeout = sqlstate.Errorf(sqlstate.LockNotAvailable, "canceling statement due to lock timeout")

// minLockTimeout keeps a short lock_timeout from taking the queue's own delays for a client's lock.
const minLockTimeout = 100 * time.Millisecond

// askQueue makes a request that may wait as a lock would.
func (s *session) askQueue(stores []*store.Store, r *batch.Request, specs ...*batch.Interned) (reply batch.Reply, err error) {
	origin, err := s.queueOrigin()
	if err != nil {
		return reply, err
	}
	r.Origin, r.Late = origin.Ref, s.tx.isLate()
	for _, spec := range specs {
		if r.Part == nil {
			r.Tables = append(r.Tables, spec.Ref)
		}
	}
	indexes := make([]int, len(stores))
	for i, at := range stores {
		indexes[i] = at.Index
	}
	ctx := s.ctx
	if limit := s.env.timeouts.lock; limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, max(limit, minLockTimeout), errLockTimeout)
		defer cancel()
	}
	if r.Want != queue.Claim && len(r.Rows) > 0 {
		table, _ := shape.SplitRowName(r.Rows[0])
		waiting := hotWaiting.WithLabelValues(table)
		waiting.Inc()
		defer waiting.Dec()
	}
	reply, err = s.hot.queue.Ask(ctx, &s.tx.deferral.queue, indexes, r, append(slices.Clip(specs), origin))
	if err == nil && reply.Verdict == queue.Withdrawn && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return reply, err
}

// hold waits until the queue grants the transaction rows that it is about to lock. It returns their versions, if it has a ticket.
func (s *session) hold(stores []*store.Store, rows []string) ([]uint32, error) {
	d := &s.tx.deferral
	if !d.sole && !d.ticket.taken && !slices.ContainsFunc(rows, func(row string) bool { return !slices.Contains(d.held, row) }) {
		return nil, nil
	}
	reply, err := s.askQueue(stores, &batch.Request{Request: queue.Request{Want: queue.Hold, Rows: rows, Ticketed: d.ticket.taken,
		Last: d.committing && d.ticket.drew && !d.has(hidesIDs), Writes: s.writtenTables(),
	}})
	if err == nil && reply.Verdict == queue.Passed {
		err = errPassed
	}
	d.held, d.sole = append(d.held, rows...), false
	return reply.Versions, err
}

// holdSole waits until the transaction has an update's rows to itself, without locking them.
func (s *session) holdSole(item *deferred) (bool, error) {
	d := &s.tx.deferral
	reply, err := s.askQueue([]*store.Store{item.at}, &batch.Request{Request: queue.Request{Want: queue.Hold, Rows: rowsOf(item), Sole: true}})
	if err != nil || reply.Verdict != queue.Granted {
		return false, err
	}
	slowTotal.WithLabelValues(item.table.Table, string(errScarce)).Inc()
	d.held, d.sole = append(d.held, rowsOf(item)...), true
	return true, nil
}

// takeTurn comes before a statement that runs, and queues it if it locks rows of a hot table.
func (s *session) takeTurn(r *request) error {
	u, d := &r.hot, &s.tx.deferral
	if u.template == nil || u.Kind == shape.Insert || u.Kind == shape.Read || !u.exact {
		for _, table := range slices.Concat(r.Locks, r.Writes) {
			if !r.Blind && s.hot.heat.Hot(table.Qualified) {
				slowTotal.WithLabelValues(table.Qualified, "it locks rows that no key names").Inc()
				if slices.Contains(r.Locks, table) && !slices.Contains(d.skipped, table) {
					d.skipped = append(d.skipped, table)
				}
			}
		}
		return nil
	}
	if !s.hot.heat.Hot(u.Table.Qualified) || !s.stores.First().Last().State.Watched ||
		!slices.ContainsFunc(u.rows, func(row string) bool { return !slices.Contains(d.held, row) }) {
		return nil
	}
	at, err := s.owner(u.Table, true) // it must not hold the row while it waits for a flip
	if err != nil {
		return err
	}
	if len(u.Table.Triggers) > 0 && d.any() {
		if err := s.retime(at); err != nil {
			return err
		}
	}
	if err := s.runAllDeferred(); err != nil { // nor while it catches up with itself
		return err
	}
	reason := u.obstacle
	if reason == "" {
		reason = "it locks or deletes the row"
	}
	slowTotal.WithLabelValues(u.Table.Qualified, string(reason)).Inc()
	u.rows, _ = u.Rows(at.Name, &u.query)
	_, err = s.hold([]*store.Store{at}, u.rows)
	return err
}

// reportSkipped comes before a commit. A row that was only locked does not show the queue that it has been overtaken.
func (s *session) reportSkipped() {
	for _, table := range s.tx.deferral.skipped {
		if at := s.view.Place(table.Group).Store; at != nil && slices.ContainsFunc(s.tx.parts, func(p *part) bool { return p.writer }) {
			s.hot.queue.Overtook(s.ctx, at.Index, table.Qualified)
		}
	}
}

// disturb follows a statement that a deferred one would have kept waiting, and makes those fail instead.
func (s *session) disturb(r *request) {
	note := func(rel *catalog.Relation, names ...string) {
		at := s.view.Place(rel.Group).Store
		if at == nil || !s.stores.First().Last().State.Watched {
			return
		}
		ctx, cancel := context.WithTimeout(s.life, store.HoldLimit)
		defer cancel()
		raw := make([][]byte, len(names))
		for i, name := range names {
			raw[i] = []byte(name)
		}
		if err := at.Retry(ctx, func(g *store.Grant) error {
			_, err := g.Pool.Exec(ctx, `SELECT cleave.disturb($1)`, raw)
			return err
		}); err != nil {
			slog.Warn("cannot tell deferred statements of a lock", "table", rel.Qualified, "error", err)
		}
	}
	for _, rel := range r.Disturbs {
		note(rel, rel.Root.Qualified)
	}
	for _, rel := range r.Writes {
		if r.Kind == analyze.DDL && rel.Kind == catalog.Sequence {
			note(rel, rel.Qualified)
		}
	}
	if u := &r.hot; u.template != nil && u.ChangesKey && u.exact && s.hot.heat.Hot(u.Table.Qualified) {
		note(u.Table, u.rows...)
		return
	}
	for _, change := range r.Changes {
		// A plan lists every column if a trigger could change any.
		if len(change.Columns) > 0 && (len(change.Columns) < len(change.Table.Columns) || r.hot.template != nil && r.hot.ChangesKey) &&
			s.hot.heat.Hot(change.Table.Qualified) &&
			slices.ContainsFunc(change.Columns, func(c *catalog.Column) bool { return slices.Contains(shape.RowKey(change.Table), c) }) {
			note(change.Table, change.Table.Qualified)
		}
	}
}
