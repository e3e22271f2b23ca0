package deferral

import (
	"slices"
	"strconv"
	"time"

	"cleave/internal/base/shortcut"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// All who want a hot row wait for each of its holder's round trips. So a holder's insert that cannot fail is answered
// from derived rows, and rides in the pipeline that prepares or commits its store.
//
// It cannot fail if each parent is a row that the transaction has inserted or locked, and each unique key includes
// a parent of the first kind, which nobody else can see.

// riderPatience bounds a rider's wait for a lock on its table, which no cancel can reach.
const riderPatience = time.Second

// footing is what riders may rest on.
type footing struct {
	locked  []string    // rows that it has found by their keys, and locked
	stored  []*deferred // inserts that have run
	written []string    // tables in which it may have other rows than those
	lost    bool        // any of the rows may have gone
}

// isRiding says whether the transaction holds a hot row, and has deferred nothing but riders.
func (d *Deferral) isRiding() bool {
	return d.holds() && !d.has(func(item *deferred) bool { return !item.rides })
}

// keepsKeys says whether a statement changes nothing but other columns of rows that it picks by their key.
func (d *Deferral) keepsKeys(r *state.Request) bool {
	u := &d.use
	return u.template != nil && u.Kind == shape.Update && !u.ChangesKey && len(r.Writes) == 1 && len(r.Changes) == 1
}

func (f *footing) noteStatement(r *state.Request, keepsKeys bool) {
	if f.locked == nil && f.stored == nil {
		return
	}
	adds := r.Kind == analyze.Insert && len(r.Reads)+len(r.Changes) == 0
	f.lost = f.lost || r.Opaque && r.MayWrite || len(r.Writes) > 0 && !adds && !keepsKeys
	for _, rel := range r.Writes {
		if !slices.Contains(f.written, rel.Qualified) {
			f.written = append(f.written, rel.Qualified)
		}
	}
}

// noteRun comes before a deferred statement runs.
func (f *footing) noteRun(item *deferred) {
	if !item.isUpdate() {
		f.stored = append(f.stored, item)
	}
	for _, step := range item.steps {
		if step.Matches && !item.hole {
			f.locked = append(f.locked, step.Row)
		}
	}
}

// startFooting comes before a first row is added to it.
func (d *Deferral) startFooting() {
	if f := &d.footing; f.locked == nil && f.stored == nil {
		for _, p := range d.Tx.Participants() {
			f.written = append(f.written, p.Wrote...)
		}
	}
}

// tryRiding answers a holder's insert, if it can be a rider. That never takes more round trips than running it.
func (d *Deferral) tryRiding(r *state.Request) (answer, error) {
	f := &d.footing
	if d.use.Returns || f.lost || f.locked == nil || slices.Contains(f.written, d.use.Table.Qualified) || slices.Contains(f.written, store.AllTables) ||
		!r.EndsPipeline() || len(r.Sequences) > 0 && d.sequences.AsksForSequences() || d.Off.Has(shortcut.InsertsWithCommit) {
		return answer{obstacle: shape.ErrHolds}, nil
	}
	at, err := d.Tx.Locate(d.use.Table, true)
	if err != nil {
		return answer{}, err
	}
	sc, obstacle := d.scriptOfWrite(d.use.template, at)
	if obstacle != "" || sc.models.Derivation == nil || sc.insertion.Table.Published { // later updates would overtake it
		return answer{obstacle: shape.ErrHolds}, nil
	}
	in := sc.insertion
	q, obstacle, err := d.bindRehearsal(r, &in.Query, false, func(need shape.Need) []byte {
		if need.Kind == shape.Draws {
			return []byte("false")
		}
		return nil
	})
	if obstacle != "" || err != nil {
		return answer{obstacle: obstacle}, err
	}
	item, err := d.foretell(at, sc, q)
	if item == nil {
		return answer{obstacle: shape.ErrHolds}, err
	}
	item.request.Statement = r.Statement
	for _, slot := range in.Slots {
		item.rows[slot.Row].hidden = append(item.rows[slot.Row].hidden, slot)
	}
	d.putOff(r, item)
	d.sequences.NoteDraw(nil, r.Plan)
	d.Tx.StartBarrier(d.Tx.Participant(at)) // for the commit
	return answer{tag: "INSERT 0 " + strconv.Itoa(len(item.rows))}, nil
}

// foretell returns a rider, or nil. It spends its one round trip on a new model only if the old one says that this will do.
func (d *Deferral) foretell(at *store.Store, sc *script, rehearsal wire.Query) (*deferred, error) {
	key, err := d.modelKey()
	if err != nil {
		return nil, err
	}
	if m := sc.models.model(key); m != nil {
		item := d.riderOf(at, sc, sc.models.Rows(m.rows, &m.query, &d.use.query, d.clock.Time(), nil))
		if item == nil {
			return nil, nil
		}
		if d.mayUse(m) {
			d.noteSeen(m.seen, false)
			derivedTotal.Inc()
			return item, nil
		}
	}
	began := time.Now()
	p, _, err := d.sendRehearsal(at, sc, rehearsal, false)
	if p == nil {
		return nil, err
	}
	rows := sc.insertion.Read(p.results[0])
	sc.models.keep(key, &d.use.query, rows, p.seen, began)
	return d.riderOf(at, sc, rows), nil
}

// riderOf returns nil unless the rows are sure to be stored.
func (d *Deferral) riderOf(at *store.Store, sc *script, rows []shape.Row) *deferred {
	item := &deferred{at: at, table: sc.insertion.Table, script: sc, rides: true}
	for _, row := range rows {
		var own []*catalog.ForeignKey
		for _, parent := range row.Parents {
			key := item.table.Relation.ForeignKeys[parent.Reference]
			home := d.Tx.View.Place(key.Parent.Group).Store
			if home == nil {
				return nil
			}
			switch name := shape.NameParent(home.Name, key, parent.Values); {
			case name != "" && d.hasInserted(key, parent.Values):
				own = append(own, key)
			case !slices.Contains(d.footing.locked, name):
				return nil
			}
		}
		next := &ownRow{values: row.Values}
		if !row.Allowed || !row.Passes || row.Duplicate || slices.ContainsFunc(row.Claims, func(c shape.Claim) bool {
			return !slices.ContainsFunc(own, func(key *catalog.ForeignKey) bool { return item.table.Covers(c, key) }) || d.mayHaveTaken(item, c, next)
		}) {
			return nil
		}
		item.rows = append(item.rows, next)
	}
	if item.rows == nil {
		return nil
	}
	return item
}

// hasInserted says whether a parent is the transaction's own row, stored or pending.
func (d *Deferral) hasInserted(key *catalog.ForeignKey, values []string) bool {
	return slices.ContainsFunc(slices.Concat(d.footing.stored, d.items), func(item *deferred) bool { return item.hasRow(key.Parent, key.ParentColumns, values) })
}

// mayHaveTaken says whether another of the transaction's rows could have a new one's key.
func (d *Deferral) mayHaveTaken(item *deferred, c shape.Claim, next *ownRow) bool {
	return slices.ContainsFunc(slices.Concat(d.footing.stored, d.items, []*deferred{item}), func(other *deferred) bool {
		return other.table.Table == item.table.Table &&
			slices.ContainsFunc(other.rows, func(row *ownRow) bool { return !item.table.Apart(row.values, next.values, c.Columns) })
	})
}

// overtakesRiders says whether a statement only locks or updates, by their key, rows of a table in which nothing rides.
func (d *Deferral) overtakesRiders(r *state.Request) bool {
	u := &d.use
	return d.isRiding() && u.template != nil && (d.keepsKeys(r) || u.Kind == shape.Lock && !r.MayWrite) && !d.concerns(u.Table) &&
		!slices.ContainsFunc(slices.Concat(r.Reads, r.Locks), func(rel *catalog.Relation) bool { return rel != u.Table })
}

// followDraws lets currval find the hidden ids of inserts that are about to run after all.
func (d *Deferral) followDraws(p *txn.Participant, items []*deferred) error {
	if d.waiting != nil && d.waiting.LastValue {
		if err := d.sequences.ReadBackDraws(); err != nil {
			return err
		}
	}
	for _, item := range items {
		if !hidesIDs(item) || item.outdrawn {
			continue
		}
		overtaken := slices.ContainsFunc(d.items[slices.Index(d.items, item):], func(later *deferred) bool {
			return later != item && later.drawsInBatch() || !later.isUpdate() && later.script.insertion.Cached != nil
		})
		if err := d.sequences.FollowLateDraw(p, &item.request, item.rides, overtaken); err != nil {
			return err
		}
	}
	return nil
}

// boardRiders hands the riders to their participants, ahead of the commit.
func (d *Deferral) boardRiders() error {
	limit := func(t time.Duration) wire.Query {
		return wire.Text(`SELECT pg_catalog.set_config('lock_timeout', $1, true)`, strconv.FormatInt(t.Milliseconds(), 10))
	}
	for d.Any() {
		var items []*deferred
		for item := range d.pending {
			if items == nil || item.at == items[0].at {
				items, item.ran = append(items, item), true
			}
		}
		p := d.Tx.Participant(items[0].at)
		queries, err := d.queriesFor(p, items)
		if err != nil {
			return err
		}
		if err := d.Tx.WriteAtCommit(p, slices.Concat([]wire.Query{limit(riderPatience)}, queries, []wire.Query{limit(d.Env.Timeouts.Lock)}), riderFailed); err != nil {
			return err
		}
	}
	return nil
}

func riderFailed(err error) error {
	if code := sqlstate.Of(err); code == sqlstate.LockNotAvailable || code == sqlstate.Canceled || code == sqlstate.StaleEpoch || wire.IsStalePlan(err) {
		return errOtherwise("An insert could not run after it was answered: " + err.Error())
	}
	return answeredEarly(err)
}
