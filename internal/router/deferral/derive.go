package deferral

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/shortcut"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// An insert that only adds to its transaction's own rows, such as an order's lines, depends on no stored row. In a rush
// it takes its answer from another transaction's rehearsal, and saves a round trip.
//
// That rehearsal must have begun after this transaction did. It has then seen every change of a privilege, a table or a
// sequence that is not concurrent with the transaction.

var derivedTotal = promauto.NewCounter(prometheus.CounterOpts{
	Name: "cleave_hot_echoes_total", Help: "Deferred statements that were answered from another transaction's rehearsal.",
})

// models are those of one script.
type models struct {
	*shape.Derivation
	byKey sync.Map // modelKey -> *model
}

type modelKey struct{ user, settings string }

// model is a rehearsal whose rows have passed.
type model struct {
	rows    []shape.Row
	query   wire.Query
	seen    batch.Seen
	began   time.Time
	renewed atomic.Bool // a session has gone for a later one
}

// canDerive returns the key of the session's models.
func (d *Deferral) canDerive(at *store.Store, sc *script) (key modelKey, ok bool) {
	if sc.models.Derivation == nil || d.Off.Has(shortcut.CopiedRehearsals) || d.Tx.HasWritten(at) || !d.Any() || len(sc.insertion.Slots) > 0 && !d.ordered() { // its rehearsal would draw
		return key, false
	}
	key, err := d.modelKey()
	return key, err == nil
}

func (d *Deferral) modelKey() (modelKey, error) {
	settings, err := d.keeper.RehearsalSettings()
	if err != nil {
		return modelKey{}, err
	}
	return modelKey{d.Login.User, settings.Key()}, nil
}

func (all *models) model(key modelKey) *model {
	found, _ := all.byKey.Load(key)
	m, _ := found.(*model)
	return m
}

// mayUse sends one transaction for a later model, before that is too old for anyone.
func (d *Deferral) mayUse(m *model) bool {
	started := d.Tx.Started
	return !m.began.Before(started) && (time.Since(m.began) <= time.Since(started)/2 || !m.renewed.CompareAndSwap(false, true))
}

// deriveRows returns the insert's rows, or nil if it must be rehearsed.
func (d *Deferral) deriveRows(at *store.Store, sc *script, ids []int64) []shape.Row {
	key, ok := d.canDerive(at, sc)
	m := sc.models.model(key)
	if !ok || m == nil || !d.mayUse(m) {
		return nil
	}
	rows := sc.models.Rows(m.rows, &m.query, &d.use.query, d.clock.Time(), ids)
	if rows == nil || slices.ContainsFunc(rows, func(row shape.Row) bool { return !d.restsOnOwnRows(at, sc.insertion.Table, row) }) {
		return nil
	}
	d.noteSeen(m.seen, ids != nil)
	derivedTotal.Inc()
	return rows
}

// restsOnOwnRows says whether a row's parents in its store are the transaction's, and each of its keys includes a new one.
func (d *Deferral) restsOnOwnRows(at *store.Store, t *shape.Table, row shape.Row) bool {
	var own []*catalog.ForeignKey
	for _, parent := range row.Parents {
		if key := t.Relation.ForeignKeys[parent.Reference]; d.owns(key.Parent, key.ParentColumns, parent.Values) {
			own = append(own, key)
		} else if parent.Sought && !d.updates(at, key, parent.Values) {
			return false
		}
	}
	return !slices.ContainsFunc(row.Claims, func(c shape.Claim) bool {
		return !slices.ContainsFunc(own, func(key *catalog.ForeignKey) bool { return t.Covers(c, key) })
	})
}

// keepModel follows a rehearsal.
func (d *Deferral) keepModel(at *store.Store, sc *script, rows []shape.Row, seen batch.Seen, began time.Time) {
	if key, ok := d.canDerive(at, sc); ok {
		sc.models.keep(key, &d.use.query, rows, seen, began)
	}
}

func (all *models) keep(key modelKey, q *wire.Query, rows []shape.Row, seen batch.Seen, began time.Time) {
	if slices.ContainsFunc(rows, func(row shape.Row) bool { return !row.Allowed || !row.Passes }) {
		return
	}
	m := &model{query: q.Clone(), seen: seen, began: began}
	for _, row := range rows { // the transaction may go on to change its own
		row.Values = slices.Clone(row.Values)
		m.rows = append(m.rows, row)
	}
	all.byKey.Store(key, m)
}

// takes says whether one of the transaction's rows may have a claim's key. Derived rows have no names to compare.
func (own *ownRow) takes(t *shape.Table, c shape.Claim, values [][]byte) bool {
	if c.Name != "" && !slices.Contains(own.claims, "") {
		return slices.Contains(own.claims, c.Name)
	}
	return !t.Apart(own.values, values, c.Columns)
}
