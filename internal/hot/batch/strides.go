package batch

import (
	"bytes"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
)

var stridesTotal = promauto.NewCounter(prometheus.CounterOpts{
	Name: "cleave_hot_shared_updates_total", Help: "Updates that fired their triggers in one statement with others of their batch.",
})

// strider cuts a share's fired steps into strides.
type strider struct {
	*share
	open    *stride
	after   []func()     // add the inserts that follow its steps
	unheard shape.Target // the table of the timed strides since the last checkTimed
}

// fireSteps adds the updates, and the inserts that have waited for them. They follow the share's folds, whose triggers must not fire.
func (sh *share) fireSteps() {
	s := strider{share: sh}
	for _, m := range sh.members {
		for i := range m.Deferred.Steps {
			step := foldStep{&m.Deferred.Steps[i], m}
			if spec := step.spec(); spec.Store == sh.at.Name && spec.Firing() != nil {
				s.take(step)
			}
			for n, row := range m.Deferred.Inserts {
				if spec := m.specs[row.Spec]; row.Follows == i+1 && spec.OnInsert != nil && !spec.OnInsert.Quiet && spec.Store == sh.at.Name {
					if s.after = append(s.after, func() { sh.fireRow(m, &m.Deferred.Inserts[n]) }); spec.OnInsert.Draws != nil || spec.OnInsert.Logs != nil {
						s.end()
					}
				}
			}
		}
	}
	s.end()
	s.timeNext(shape.Target{})
	sh.actAsBatch()
}

func (step foldStep) spec() *shape.Spec { return step.owner.specs[step.Spec] }

func (s *strider) take(step foldStep) {
	if !s.admits(step) {
		s.end()
		s.open = s.newStride(step)
	}
	s.open.steps = append(s.open.steps, step)
}

func (s *strider) newStride(first foldStep) *stride {
	spec, firing := first.spec(), first.spec().Firing()
	st := &stride{timed: firing.LateTime && s.canTime(spec.Target)}
	f := s.folds[slices.IndexFunc(s.folds, func(f *fold) bool { return f.specs[0].Table == spec.Table })]
	for i, other := range f.specs {
		if f.refs[i] == first.Spec || firing.Stride != "" && other.Firing().Stride == firing.Stride && other.Target == spec.Target {
			st.refs, st.specs = append(st.refs, f.refs[i]), append(st.specs, other)
		}
	}
	return st
}

// admits says whether a step can join the open stride.
func (s *strider) admits(step foldStep) bool {
	st, f := s.open, step.spec().Firing()
	if st == nil || f.Stride == "" || f.LateTime != st.timed || !slices.Contains(st.refs, step.Spec) {
		return false
	}
	first := st.steps[0]
	for name, input := range f.Settings {
		if at, has := first.spec().Firing().Settings[name]; !has || !bytes.Equal(first.Inputs[at], step.Inputs[input]) {
			return false
		}
	}
	return !step.owner.apart && !first.owner.apart && !slices.ContainsFunc(st.steps, func(other foldStep) bool { return other.Row == step.Row })
}

// end adds the open stride to the pipeline, and what follows it.
func (s *strider) end() {
	if st := s.open; st != nil {
		first := st.steps[0]
		if st.timed {
			s.timeNext(first.spec().Target)
		} else {
			s.timeNext(shape.Target{})
		}
		s.fire(first.owner, first.spec().Firing(), first.Inputs, st.query(s.spots), func(r wire.Result) { s.takeStride(st, r) })
		if len(st.steps) > 1 {
			stridesTotal.Add(float64(len(st.steps)))
			s.calls[len(s.calls)-1].fail = func(e *pgconn.PgError) { s.part(st, e) }
		}
	}
	for _, fire := range s.after {
		fire()
	}
	s.open, s.after = nil, nil
}

// timeNext comes before a stride, with its table if it is timed. Another table's trigger must not use up times that one has missed.
func (s *strider) timeNext(table shape.Target) {
	if s.unheard != table && s.unheard != (shape.Target{}) {
		s.checkTimed(s.unheard)
	}
	s.unheard = table
}

// part takes the error of a stride. The next attempt finds whose that is.
func (s *strider) part(st *stride, e *pgconn.PgError) {
	for _, step := range st.steps {
		step.owner.apart = true
	}
	s.parted = !isPassing(e.Code)
}
