package deferral

import (
	"cmp"
	"slices"

	"cleave/internal/base/shortcut"
	"cleave/internal/cross/routine"
	"cleave/internal/hot"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// A call is a statement that a router runs for stored code. That code is then the client: it is given the answer at once, and acts on it.
// So a call is deferred by the same rules, and its answer can never be taken back.

// mayDeferCall is false under a savepoint, where a handler could go on in a store that has failed. An update's triggers would fire in its batch.
func (d *Deferral) mayDeferCall(r *state.Request) bool {
	return !d.Off.Has(shortcut.DeferredCalls) && len(d.Tx.Savepoints()) == 0 && (r.Handed == nil || r.Kind == analyze.Insert && !r.Heads())
}

// BeginCalls comes before a statement whose stored code a router runs. Saves says that it is about to make a savepoint.
func (d *Deferral) BeginCalls(saves bool) error {
	if !d.Any() {
		return nil
	}
	err := d.FillHoles()
	if saves || len(d.Tx.Savepoints()) > 0 {
		err = cmp.Or(err, d.TurnHolder(shape.ErrHandlers))
	}
	d.EndCall()
	return err
}

// EndCall follows a call, which has an output of its own, or a statement that has had some.
func (d *Deferral) EndCall() {
	for item := range d.pending {
		item.final, item.mark = true, reply.Sent
	}
}

// drawsAtCommit says whether an insert's unseen id may wait, though the ticket has drawn others. Later tickets can draw from a sequence only
// once this one is done with it, so an event that each of several triggers writes would keep them waiting from the first to the last.
// Until then the ticket names that sequence as one that it may yet need. The insert has only one, so that no draw can split its ids.
func (d *Deferral) drawsAtCommit(in *shape.Insertion) bool {
	return d.Tx.Nesting > 0 && len(in.Spec.Sequences) == 1 && slices.Contains(d.ticket.later, in.Spec.Sequences[0])
}

// drawLast gives those inserts their ids.
func (d *Deferral) drawLast() error {
	if d.broken != nil || !d.ordered() || !d.has(func(item *deferred) bool { return item.drawsLast && hidesIDs(item) }) {
		return nil
	}
	if ok, err := d.revealIDs(); ok || err != nil {
		return err
	}
	return d.TurnHolder(shape.ErrNoTicket)
}

// handOver takes the place of the stand-ins' notices, for an insert that has been deferred.
func (d *Deferral) handOver(r *state.Request, in *shape.Insertion, rows []shape.Row) {
	if r.Handed == nil {
		return
	}
	h := d.Handing
	*h = state.Handing{Planned: r.Plan, Deferred: true}
	var texts [][]byte
	fire := func(row bool, text []byte) {
		for _, t := range in.Handed {
			if t.Row == row {
				h.Events = append(h.Events, routine.Inserted(in.Table.Relation, t.Name, t.Arguments, text))
			}
		}
	}
	for _, row := range rows {
		texts = append(texts, row.Text)
		fire(true, row.Text)
	}
	fire(false, literal.NullableArray(texts))
}

// analyzeInsert is for one that must run after all, perhaps within a statement that hands other triggers over.
func (d *Deferral) analyzeInsert(item *deferred, sql string) ([]analyze.Statement, error) {
	defer func(h *state.Handing) { d.Handing = h }(d.Handing)
	if d.Handing = nil; item.script.insertion.Handed != nil {
		d.Handing = &state.Handing{}
	}
	return d.Analyze(sql)
}

// withoutTriggers adds the queries for such an insert that must run after all.
func (d *Deferral) withoutTriggers(queries []wire.Query, p *txn.Participant, r *state.Request) ([]wire.Query, error) {
	if err := d.ReadyStandIns(p, r.Plan); err != nil {
		return nil, err
	}
	return append(queries, wire.Text(`SELECT cleave.skip_triggers($1)`, d.Token()).To(wire.Ignore), r.Query, state.EndHanding.To(wire.Ignore)), nil
}

// Afloat runs a call that its statement's later updates may overtake, so that it is not known for one that leads to those. See Land.
func (d *Deferral) Afloat(call func() error) error {
	defer func(was bool) { d.study.floats = was }(d.study.floats)
	d.study.floats = true
	return call()
}

// Land comes once no update can overtake such calls any more.
func (d *Deferral) Land() {
	if st := &d.study; !st.floats {
		for _, habit := range st.afloat {
			st.lead(habit)
		}
		st.afloat = nil
	}
}

func (st *study) leadUnlessAfloat(habit *hot.Habit) {
	if !st.floats {
		st.lead(habit)
	} else if !slices.Contains(st.afloat, habit) {
		st.afloat = append(st.afloat, habit)
	}
}

// HasDeferredUpdate says whether an insert that is shown an id would need a ticket.
func (d *Deferral) HasDeferredUpdate() bool { return d.ordered() }
