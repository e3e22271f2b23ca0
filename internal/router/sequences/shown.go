package sequences

import (
	"cmp"
	"slices"

	"cleave/internal/base/shortcut"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A client may store an id in another store while the transaction that drew it is still open. On one PostgreSQL that commit would make
// the draw durable too. So a statement that gives an open transaction rows or notices ends only once its draws would survive a failover.

// unkept is what a transaction has drawn since it was last shown a row.
type unkept struct {
	sequences []*catalog.Relation
	unseen    bool // it may have drawn from others
}

func (u *unkept) note(plan *analyze.Plan) {
	u.unseen = u.unseen || drawsUnseen(plan) || plan.State.Nextval && len(plan.Sequences) == 0
	for _, sequence := range plan.Sequences {
		if !slices.Contains(u.sequences, sequence) {
			u.sequences = append(u.sequences, sequence)
		}
	}
}

func (u *unkept) any() bool { return u.unseen || u.sequences != nil }

// ShowsRows says whether a statement's answer may have an id.
func ShowsRows(plan *analyze.Plan) bool {
	switch plan.Kind { //nolint:exhaustive // no other has a row of the application's
	case analyze.Insert, analyze.Update, analyze.Delete, analyze.Merge:
		return !strategy.ReturnsNothing(plan)
	case analyze.Select, analyze.CopyOut, analyze.Call, analyze.Execute, analyze.Fetch:
		return true
	}
	return false
}

// KeepingDraws does the same for each read of a cursor or a portal, whose query draws as it goes. Source is nil if a function has opened it.
func (seq *Tracker) KeepingDraws(source *analyze.Plan, more func() (string, error)) func() (string, error) {
	return func() (string, error) {
		start := seq.Out.Mark()
		seq.unkept.note(cmp.Or(source, AnyDraw))
		tag, err := more()
		if err != nil {
			return "", err
		}
		if err = seq.KeepDraws(); err != nil {
			seq.Out.RetractRows(start)
		}
		return tag, err
	}
}

// KeepDraws returns once all that the transaction has drawn would survive a failover.
func (seq *Tracker) KeepDraws() error {
	u := &seq.unkept
	if !u.any() {
		return nil
	}
	for at, run := range seq.ShownDraws() {
		names := seq.unkeptAt(at)
		if u.unseen || seq.Tx.ChangedSchema || names != nil && seq.Off.Has(shortcut.Ceilings) {
			names = nil
		} else if names == nil {
			continue
		}
		if err := seq.Tx.KeepDrawsOf(at, run, names, seq.deferral.DrewOn(at) != 0); err != nil {
			return err
		}
	}
	if !seq.deferral.WillDraw() {
		*u = unkept{}
	}
	return nil
}

func (seq *Tracker) unkeptAt(at *store.Store) (names []string) {
	for _, sequence := range seq.unkept.sequences {
		if seq.Tx.View.Place(sequence.Group).Store == at {
			names = append(names, sequence.Qualified)
		}
	}
	return names
}

// QueueCeilings ends the pipeline of an insert that KeepDraws is going to follow.
func (seq *Tracker) QueueCeilings(p *txn.Participant, r *state.Request) {
	tx := &seq.Tx
	if r.Kind != analyze.Insert || r.Alone || !seq.KeepsShownIDs() || seq.unkept.unseen || tx.ChangedSchema || r.SessionState || tx.KeepsSnapshot() {
		return
	}
	if names := seq.unkeptAt(p.Store); names != nil && ShowsRows(r.Plan) {
		tx.QueueOwnCeilings(p, names)
	}
}

// ShownDraws returns the stores whose ids the client may have seen, and could store in another, each with its server's run.
func (seq *Tracker) ShownDraws() map[*store.Store]int64 {
	if !seq.KeepsShownIDs() {
		return nil
	}
	runs := map[*store.Store]int64{}
	for _, p := range seq.Tx.Participants() {
		if p.MayHaveDrawn() && p.Conn() != nil && !p.Lost() {
			runs[p.Store] = p.Conn().Primary.Run()
		}
	}
	for _, at := range seq.Stores.All() {
		if run := seq.deferral.DrewOn(at); run != 0 {
			runs[at] = run
		}
	}
	return runs
}

// NoteUnkept records what a statement may draw.
func (seq *Tracker) NoteUnkept(plan *analyze.Plan) { seq.unkept.note(plan) }

// HasUnkept says whether the transaction has drawn since it was last shown a row.
func (seq *Tracker) HasUnkept() bool { return seq.unkept.any() }
