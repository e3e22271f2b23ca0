package router

import (
	"cmp"
	"slices"

	"cleave/internal/router/strategy"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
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

// showsRows says whether a statement's answer may have an id.
func showsRows(plan *analyze.Plan) bool {
	switch plan.Kind { //nolint:exhaustive // no other has a row of the application's
	case analyze.Insert, analyze.Update, analyze.Delete, analyze.Merge:
		return !strategy.ReturnsNothing(plan)
	case analyze.Select, analyze.CopyOut, analyze.Call, analyze.Execute, analyze.Fetch:
		return true
	}
	return false
}

// dispatchInside is dispatch for a statement that is not a whole transaction.
func (s *session) dispatchInside(r *request) (string, error) {
	start, shifts := s.out.Mark(), s.deferral.hasHoles()
	tag, err := s.dispatchOnce(r)
	if s.tx.state == noTransaction || r.convoy != nil { // see runWrites and convoyFor
		return tag, err
	}
	if s.tx.unkept.note(r.Plan); err != nil || !showsRows(r.Plan) && !s.attempt.told {
		return tag, err
	}
	if err = s.keepDraws(); err == nil {
		return tag, nil
	}
	if !shifts {
		s.out.RetractRows(start)
	}
	return "", err
}

// keepingDraws does the same for each read of a cursor or a portal, whose query draws as it goes. Source is nil if a function has opened it.
func (s *session) keepingDraws(source *analyze.Plan, more func() (string, error)) func() (string, error) {
	return func() (string, error) {
		start := s.out.Mark()
		s.tx.unkept.note(cmp.Or(source, anyDraw))
		tag, err := more()
		if err != nil {
			return "", err
		}
		if err = s.keepDraws(); err != nil {
			s.out.RetractRows(start)
		}
		return tag, err
	}
}

// keepDraws is the same for the steps before end. If it fails, so has the first.
func (w *writes) keepDraws(end int) error {
	for _, st := range w.steps {
		w.s.tx.unkept.note(st.Plan)
	}
	if !w.s.attempt.told && !slices.ContainsFunc(w.steps[:end], func(st *step) bool { return showsRows(st.Plan) }) {
		return nil
	}
	return w.s.keepDraws()
}

func (s *session) keepDraws() error {
	u := &s.tx.unkept
	if !u.any() {
		return nil
	}
	for at, run := range s.shownDraws() {
		var names []string
		for _, sequence := range u.sequences {
			if s.tx.View.Place(sequence.Group).Store == at {
				names = append(names, sequence.Qualified)
			}
		}
		if u.unseen || s.tx.ChangedSchema {
			names = nil
		} else if names == nil {
			continue
		}
		if err := s.tx.KeepDrawsOf(at, run, names); err != nil {
			return err
		}
	}
	if !s.deferral.has(func(item *deferred) bool { return item.rides || hidesIDs(item) }) { // which have yet to draw
		*u = unkept{}
	}
	return nil
}
