package deferral

import (
	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/hot/shape"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// A checkout may ask for its order's id first, with nextval. In a crowd that statement runs in a shuttle, and so shares its
// backend and its replicated write.

// sharesDraw says whether that is worthwhile. An id that follows an update must come from its ticket.
func (d *Deferral) sharesDraw(r *state.Request) bool {
	if !r.Alone {
		d.study.lead(d.use.habit)
	}
	return !d.ordered() && d.canShareTrips() && (r.Alone || d.Any() || d.hot.leads(d.use.habit)) &&
		!d.use.Table.Cached && !d.sequences.StoreMayAsk(r.Sequences) && d.obstacle(r) == ""
}

// tryDraw returns "" if the statement must run by itself, as it does for the sake of any error.
func (d *Deferral) tryDraw(r *state.Request) (tag string, err error) {
	t := d.use.template
	defer func() { d.use = hotUse{} }()
	if err := d.keeper.RefuseMissedSettings(r); err != nil {
		return "", err
	}
	at, err := d.Tx.Locate(t.Table, true)
	if err != nil {
		return "", err
	}
	sc, obstacle := d.script(t, at, "", func(*script) error { return nil })
	if obstacle != "" {
		return "", nil
	}
	d.use.shows = []string{t.Table.Qualified}
	p := d.ride(at, txn.EnterQuery(t.Table.Group), d.use.query)
	if !p.kept {
		return "", d.Tx.Interruption()
	}
	row := p.results[1].Rows[0]
	value := string(row[0])
	if state.ResultFormat(r, 0) == pgtype.BinaryFormatCode {
		value, _ = shape.Text(pgtype.Int8OID, row[0])
	}
	d.sequences.NoteDeferredDraw(t.Table, value)
	d.describeRehearsed(r, sc)
	d.Out.Row(row)
	d.Tx.Queried, r.DrawsKept = true, true
	d.RecordStatement(r, "")
	return "SELECT 1", nil
}
