package deferral

import (
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// A checkout may ask for its order's id first, with nextval. In a crowd that statement runs in a shared pipeline, and so shares its
// backend.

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
	if !r.Alone {
		if err := d.enterDoor(); err != nil {
			return "", err
		}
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
	p := d.runShared(at, txn.EnterQuery(t.Table.Group), d.use.query)
	if !d.use.kept {
		return "", d.Tx.Interruption()
	}
	if !r.Alone {
		p.seen.Drawn = d.use.shows
		d.noteSeen(p.seen, false)
		d.announce(t.Table.Qualified)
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

// lockSequences comes before a commit that writes. A draw in a shared pipeline has left no lock for ALTER SEQUENCE to wait for. Deferred
// statements take that lock when they run, so this is for the stores that have none.
func (d *Deferral) lockSequences() error {
	if !d.Any() && !slices.ContainsFunc(d.Tx.Participants(), func(p *txn.Participant) bool { return p.Writer }) {
		return nil
	}
	for _, seen := range d.seen {
		if seen.Drawn == nil || d.has(func(item *deferred) bool { return item.at.Name == seen.Store }) {
			continue
		}
		at, err := d.Stores.Get(seen.Store)
		if err != nil {
			return err
		}
		q := wire.Text(`SELECT cleave.require_undisturbed($1, pg_catalog.to_regclass($2), 0, NULL, $3, $4, $5)`, d.Token(), seen.Drawn[0], strconv.FormatInt(seen.Disturbance, 10))
		p := d.Tx.Participant(at)
		if _, err := d.Tx.Exec(p, withNames(q, seen.Drawn, nil)); err != nil {
			return err
		}
		p.Locker = true
	}
	return nil
}

// takeDrawn returns a store's sequences that are still to be locked, to a caller that will.
func (d *Deferral) takeDrawn(at string) (sequences []string) {
	for i := range d.seen {
		if d.seen[i].Store == at {
			sequences, d.seen[i].Drawn = d.seen[i].Drawn, nil
		}
	}
	return sequences
}
