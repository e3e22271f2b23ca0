package front

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"cleave/internal/cross/routine"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store/pool"
)

// While one store owns all the tables of some stored code, that store runs it. So a move changes nothing for it, and a reversal undoes the flip.

// runTogether runs such a statement, or dispatches it again.
func (s *session) runTogether(r *state.Request) (string, error) {
	sent, outer, guarded := *r, s.together, len(s.guarded)
	s.together = r
	tag, err := s.run(r, (*call).choose)
	s.Tx.LeaveRead(s.guarded[guarded:])
	s.guarded = s.guarded[:guarded]
	if s.together = outer; err == nil {
		s.recordHindrance(sent.Statement)
	}
	if !errors.Is(err, state.ErrParted) || sent.Portal.BindOnly {
		return tag, err
	}
	*r = sent
	if r.Statement, err = s.AnalyzeAgain(r.Statement); err != nil {
		return "", err
	}
	return s.dispatch(r)
}

// requireTogether comes before each try is routed. If a flip comes later still, the try is repeated. So a flip waits for a write that cannot be,
// but not for the rest of its transaction.
func (s *session) requireTogether(r *state.Request) error {
	if !r.Alone && len(r.Writes) > 0 && !s.executor.Repeatable(r) && routine.MayBeTied(r.Plan) && routine.TiesOf(s.Tx.View.Analyzer, r.Statement).Any() {
		for _, table := range r.Reads {
			writes := slices.ContainsFunc(slices.Concat(r.Writes, r.Locks, r.Sequences), func(other *catalog.Relation) bool { return other.Group == table.Group })
			if writes || s.Tracker.Latest().Place(table.Group).Peer == "" || s.Tx.HasEntered(table.Group) {
				continue
			}
			if _, err := s.Tx.Locate(table, true); err != nil {
				return err
			}
			s.guarded = append(s.guarded, table)
		}
	}
	if s.spans(r.Statement).any() {
		return state.ErrParted
	}
	return nil
}

// suitability is the verdict on a session's latest settings.
type suitability struct {
	settings *pool.Settings
	env      *state.Env
	err      error
}

var errChangedSchema = errors.New("the transaction has changed the schema")

// hindrance says what keeps the session from having any code run across stores now.
func (s *session) hindrance() error {
	if s.Tx.ChangedSchema {
		return errChangedSchema
	}
	if known := &s.suitability; known.settings != s.Settings || known.env != s.Env {
		*known = suitability{settings: s.Settings, env: s.Env}
		values := map[string]string{}
		maps.Copy(values, s.Settings.Values())
		values["client_encoding"], values["datestyle"] = s.Env.Encoding, s.Env.Reported["DateStyle"]
		for _, name := range routine.Settings {
			known.err = cmp.Or(known.err, routine.Unsuited(name, cmp.Or(values[name], values[pool.StartsWith+name])))
		}
	}
	return s.suitability.err
}

// recordHindrance tells `cleave check` of that, for a statement whose code one store has run.
func (s *session) recordHindrance(st analyze.Statement) {
	if !routine.MayBeTied(st.Plan) || len(st.Reads)+len(st.Writes)+len(st.Locks) < 2 {
		return
	}
	if err := s.hindrance(); err != nil {
		s.Traffic.Hindered(s.Application(), st, err.Error())
	}
}
