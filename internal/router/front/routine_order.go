package front

import (
	"errors"

	"cleave/internal/base/shortcut"
	"cleave/internal/cross/routine"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

// A trigger is shown its row's id, and a transaction that is shown one between two updates of hot rows cannot be batched. So within one of
// the client's statements, such an insert waits behind the updates that cannot tell. Nobody else can either: to them the transaction has been slow.
// It runs ahead of anything that might fail, so that its own error comes first. An update is sure not to only if it is deferred.

// floating is a call that later ones may overtake.
type floating struct {
	plan  *analyze.Plan
	query *wire.Query // nil if it has not waited
}

const maxAfloat = 64

func (c caller) Call(q wire.Query) (a routine.Answer, _ error) {
	s := c.s
	found, err := s.Analyze(q.SQL)
	if err != nil {
		return a, err
	}
	st := found[0]
	if rows := routine.Floats(s.Tx.View.Analyzer, st); rows > 0 && len(s.afloat) < maxAfloat && len(s.Tx.Savepoints()) == 0 && !s.landing && c.Takes(shortcut.PostponedInserts) {
		if s.Deferral.HasDeferredUpdate() || c.Waits() {
			s.afloat = append(s.afloat, floating{st.Plan, &q})
			return routine.Answer{Count: rows}, nil
		}
		err := s.Deferral.Afloat(func() (err error) {
			a, err = c.alone(q)
			return err
		})
		s.afloat = append(s.afloat, floating{plan: st.Plan})
		return a, err
	}
	for _, earlier := range s.afloat {
		if !routine.Overtakes(s.Tx.View.Analyzer, st, earlier.plan) {
			if err := c.Land(); err != nil {
				return a, err
			}
			break
		}
	}
	if a, err = c.send(q); !errors.Is(err, errMustRun) {
		return a, err
	}
	if err := c.Land(); err != nil {
		return a, err
	}
	return c.send(q)
}

var errMustRun = errors.New("the statement cannot be deferred")

func (c caller) Waits() bool {
	return len(c.s.afloat) > 0 && c.s.afloat[len(c.s.afloat)-1].query != nil
}

// alone runs a call whose triggers' own calls have nothing to do with those afloat.
func (c caller) alone(q wire.Query) (routine.Answer, error) {
	s := c.s
	afloat := s.afloat
	s.afloat, s.landing = nil, true
	defer func() { s.afloat, s.landing = afloat, false }()
	return c.send(q)
}

// Land runs the calls that have waited.
func (c caller) Land() error {
	s := c.s
	afloat := s.afloat
	s.afloat = nil
	for _, f := range afloat {
		if f.query != nil {
			if _, err := c.alone(*f.query); err != nil {
				return err
			}
		}
	}
	s.Deferral.Land()
	return nil
}
