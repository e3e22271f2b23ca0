package deferral

import (
	"slices"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// This file shortens the wait for the unique keys of a borrower's insert.

// foreseeClaims returns the keys of a borrower's insert that refer to its rows.
func (d *Deferral) foreseeClaims(at *store.Store, sc *script, ids []int64) (names []string) {
	if key, ok := d.canEcho(at, sc); ok && d.lent != nil && sc.echoes.model(key) != nil {
		m, t := sc.echoes.model(key), sc.insertion.Table
		for _, row := range sc.echoes.Rows(m.rows, &m.query, &d.use.query, d.clock.Time(), ids) {
			for _, claim := range sc.insertion.Foresee(row.Values) {
				if slices.ContainsFunc(row.Parents, func(parent shape.Parent) bool {
					key := t.Relation.ForeignKeys[parent.Reference]
					return t.Covers(claim, key) && d.updates(at, key, parent.Values)
				}) {
					names = append(names, claim.Name)
				}
			}
		}
	}
	return names
}

// claimMeanwhile claims those during the insert's rehearsal. It returns what waits for that.
// Any other answer than a plain grant is left for the usual claim to get again.
func (d *Deferral) claimMeanwhile(at *store.Store, sc *script, ids []int64) func() error {
	names := d.foreseeClaims(at, sc, ids)
	if names == nil || d.takeGranted(names) {
		d.use.claimed = names
		return func() error { return nil }
	}
	answer := meanwhile(d.question(&d.queue, []*store.Store{at}, &batch.Request{Request: queue.Request{Want: queue.Claim, Rows: names}}))
	return func() error {
		reply, err := answer()
		if err == nil && reply.Verdict == queue.Granted {
			d.use.claimed = names
		}
		return err
	}
}

// echoButForKeys returns the insert's rows, if they rest on nothing stored but that the query finds none of their keys.
func (d *Deferral) echoButForKeys(at *store.Store, sc *script, ids []int64) ([]shape.Row, wire.Query) {
	key, ok := d.canEcho(at, sc)
	m := sc.echoes.model(key)
	if !ok || d.lenders == nil || d.ticket.drawing != nil || m == nil || !d.mayUse(m) {
		return nil, wire.Query{}
	}
	rows := sc.echoes.Rows(m.rows, &m.query, &d.use.query, d.clock.Time(), ids)
	q, ok := sc.insertion.KeyProbe(rows)
	if !ok || slices.ContainsFunc(rows, func(row shape.Row) bool {
		return !d.restsOnOwnRows(at, sc.insertion.Table, shape.Row{Parents: row.Parents})
	}) {
		return nil, q
	}
	return rows, q
}

// echoAndProbe returns nil if the insert must be rehearsed.
func (d *Deferral) echoAndProbe(at *store.Store, sc *script, ids []int64, formats []int16) ([]shape.Row, error) {
	if rows := d.echo(at, sc, ids); rows != nil || d.lenders == nil {
		return rows, nil
	}
	key, _ := d.canEcho(at, sc)
	m := sc.echoes.model(key) // no later than the one that gives the rows
	rows, q := d.echoButForKeys(at, sc, ids)
	if rows == nil || m == nil {
		return nil, nil
	}
	d.noteTrip(sc, formats)
	claiming := d.claimMeanwhile(at, sc, ids)
	p := d.takeOutcome(&q)
	if d.use.byKey = true; p == nil {
		p = d.ride(at, q)
	}
	if err := claiming(); err != nil || p.err != nil || shape.IsTrue(p.results[0].Rows[0][0]) {
		return nil, err
	}
	d.noteSeen(m.seen, ids != nil)
	echoesTotal.Inc()
	return rows, nil
}
