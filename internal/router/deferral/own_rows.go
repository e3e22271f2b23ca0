package deferral

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/commit/xact"
	"cleave/internal/cross/join"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A holder's query of its own new rows, such as its order's lines, waits for no barrier. No other row can have such a row's unique key.
// One can refer to it, but only if it was loaded with the keys off. So the query is answered early: a probe in its flight finds no such stranger,
// and the commit looks again, behind a barrier that began with the query.

// OwnRows is what the answer of such a query rests on.
type OwnRows struct {
	Probe     *join.Probe // nil if unique keys confine the query
	Strangers bool        // the probe has found one

	of       *template
	at       *txn.Participant
	children []xact.Table
	barrier  func(context.Context) error
}

// OwnRowsOf returns nil unless a query is of that kind.
func (d *Deferral) OwnRowsOf(p *txn.Participant, r *state.Request) *OwnRows {
	if r != d.running || len(d.ownRowsRead) >= maxDeferred || d.callsStable(r) {
		return nil
	}
	t, q := d.recognize(r)
	if t == nil || t.reading == nil || t.metStrangers.Load() || slices.ContainsFunc(r.Reads, func(rel *catalog.Relation) bool {
		return rel.RowSecurity || !slices.Contains(t.reading.Tables, rel)
	}) || slices.ContainsFunc(t.reading.Tables, func(rel *catalog.Relation) bool { return rel.Kind != catalog.Table || rel.Children != nil }) {
		return nil
	}
	own := &OwnRows{of: t, at: p}
	var strangers, values []string
	if slices.Contains(t.reading.Confined(&q, d.hasStored, func(key *catalog.ForeignKey, value string) bool {
		if !d.isIndexed(t, p.Store, key) { // the query may have a better way to its rows than the probe
			return false
		}
		values, own.children = append(values, value), append(own.children, xact.Table{Store: p.Store, Name: key.Child.Root.Qualified})
		strangers = append(strangers, strangersSQL(key, len(values)))
		return true
	}), false) {
		return nil
	}
	if strangers != nil {
		own.Probe = &join.Probe{Query: wire.Text("SELECT NOT ("+strings.Join(strangers, " OR ")+")", values...), Holds: own.holds}
	}
	return own
}

const indexedSQL = `SELECT EXISTS (SELECT FROM pg_index JOIN pg_attribute ON (attrelid, attnum) = (indrelid, indkey[0])
	WHERE indrelid = to_regclass($1) AND attname = $2 AND indisvalid AND indpred IS NULL)`

// isIndexed says whether an index begins with a key's one column.
func (d *Deferral) isIndexed(t *template, at *store.Store, key *catalog.ForeignKey) (indexed bool) {
	if known, ok := t.indexed.Load(key.OID); ok {
		return known == true
	}
	if g := at.Last(); g.Valid() && g.Pool.QueryRow(d.Tx.Context(), indexedSQL, key.Child.Qualified, key.ChildColumns[0].Name).Scan(&indexed) == nil {
		t.indexed.Store(key.OID, indexed)
	}
	return indexed
}

func strangersSQL(key *catalog.ForeignKey, param int) string {
	return fmt.Sprintf(`EXISTS (SELECT FROM %s WHERE %s OPERATOR(pg_catalog.=) $%d
		AND CASE WHEN xmin OPERATOR(pg_catalog.=) pg_catalog.xid(pg_catalog.pg_current_xact_id_if_assigned()) THEN false ELSE NOT cleave.is_recent(xmin) END)`,
		key.Child.Qualified, pgx.Identifier{key.ChildColumns[0].Name}.Sanitize(), param)
}

func (own *OwnRows) holds(result wire.Result) bool {
	if own.Strangers = len(result.Rows) != 1 || string(result.Rows[0][0]) != "t"; own.Strangers {
		own.of.metStrangers.Store(true)
	}
	return !own.Strangers
}

// ConfirmAtCommit follows such a query whose probe has held.
func (d *Deferral) ConfirmAtCommit(own *OwnRows) {
	own.barrier = d.Tx.BarrierFor(own.children)
	d.ownRowsRead = append(d.ownRowsRead, own)
}

// BoardProbes has the commit look for strangers again. That comes ahead of the deferred triggers that the commit itself fires.
func (d *Deferral) BoardProbes() error {
	return d.probeAgain(func(own *OwnRows, q wire.Query) error { return d.Tx.WriteAtCommit(own.at, []wire.Query{q}, own.failed) })
}

// mayHideStranger says whether a statement could update or delete one, or fire a deferred trigger that does, so that the commit would find none.
func (d *Deferral) mayHideStranger(r *state.Request) bool {
	isChild := func(rel *catalog.Relation) bool {
		return slices.ContainsFunc(d.ownRowsRead, func(own *OwnRows) bool {
			return slices.Contains(own.children, xact.Table{Store: own.at.Store, Name: rel.Qualified})
		})
	}
	return len(d.ownRowsRead) > 0 && (r.Kind == analyze.SetConstraints || r.HiddenTiming ||
		!r.Blind && (r.Opaque || r.Unknown || len(r.Actions) > 0 || slices.ContainsFunc(r.Writes, isChild)))
}

// ProbeNow looks ahead of such a statement instead, or of deferred triggers that are fired before the commit.
func (d *Deferral) ProbeNow() error {
	return d.probeAgain(func(own *OwnRows, q wire.Query) error {
		_, err := d.Tx.Exec(own.at, q)
		return d.doom(own.failed(err))
	})
}

func (d *Deferral) probeAgain(send func(*OwnRows, wire.Query) error) error {
	for ; len(d.ownRowsRead) > 0; d.ownRowsRead = d.ownRowsRead[1:] {
		own := d.ownRowsRead[0]
		if err := own.barrier(d.Tx.Context()); err != nil {
			return d.Tx.Explain(err)
		}
		q := own.Probe.Query
		q.SQL = "SELECT 1 OPERATOR(pg_catalog./) (" + q.SQL + ")::pg_catalog.int4"
		if err := send(own, q); err != nil {
			return err
		}
	}
	return nil
}

func (own *OwnRows) failed(err error) error {
	if !sqlstate.IsRefusal(err) {
		return err
	}
	own.of.metStrangers.Store(true)
	return errOtherwise("A query of its own rows could not be confirmed: " + err.Error())
}
