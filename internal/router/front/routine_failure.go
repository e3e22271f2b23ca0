package front

import (
	"errors"
	"slices"

	"cleave/internal/cross/routine"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/sql/analyze"
)

// A fallback is the savepoint from which a statement that has failed takes the steps that PostgreSQL takes ahead of that error.
// See internal/cross/routine/failure.go.
type fallback struct {
	caller
	made bool
}

// fallbackFor makes none if the rows that these plans write must keep their transaction's xmin.
func (c caller) fallbackFor(wanted bool, plans ...*analyze.Plan) (fallback, error) {
	f := fallback{c, wanted && !slices.ContainsFunc(plans, func(p *analyze.Plan) bool { return !c.s.executor.MayNest(p) })}
	return f, f.command("SAVEPOINT")
}

func (f fallback) command(verb string) (err error) {
	if f.made {
		_, err = f.Call(routine.Command(verb))
	}
	return err
}

func (f fallback) release() error { return f.command("RELEASE") }

// rollBack follows a failure that steps are owed ahead of. It returns that as its client would see it, or else the statement's error.
func (f fallback) rollBack(err error) (_, _ error) {
	failure := f.Catch(err)
	if failure == nil {
		return nil, err
	} else if !f.made {
		return nil, routine.ErrUnordered(failure)
	}
	return failure, f.command("ROLLBACK TO")
}

// fireOwed runs the AFTER triggers that come ahead of a statement's error, and returns the first error.
func (f fallback) fireOwed(ran handedRun, err error) error {
	s := f.s
	sure, possible := ran.Ahead(s.Keys.Enforcer().Orphans(err), f.outer.ChecksKeys)
	events := ran.Events[:possible]
	if sure < possible {
		events = events[:max(sure, len(routine.AheadOfChecks(ran.handed.Plan, events)))]
	}
	isAfter := func(e routine.Event) bool { return !e.Before }
	if !slices.ContainsFunc(events, isAfter) {
		return err
	}
	failure, err := f.rollBack(err)
	if err != nil {
		return err
	}
	for i, e := range events {
		if !isAfter(e) {
			continue
		} else if routine.NeedsRows(s.Tx.View.Analyzer, ran.handed.Plan, e) {
			return routine.ErrUnordered(failure)
		}
		start := s.Out.Mark()
		_, err := routine.Fire(f.caller, s.Tx.View.Analyzer, ran.handed.Plan, e)
		if i >= sure {
			s.Out.Retract(start)
		}
		if err != nil && i >= sure && f.Catch(err) != nil {
			return routine.ErrUnordered(failure)
		} else if err != nil {
			return err
		}
	}
	return failure
}

// storeOwed writes the rows that come ahead of a failure, and returns the first error.
func (f fallback) storeOwed(handed analyze.Statement, rows []headedRow, failure error) error {
	r := f.inner(handed)
	round, err := f.s.secondRound(r, handed, rows, true)
	if err != nil {
		return err
	}
	var ran handedRun
	start := f.s.Out.Mark()
	_, err = f.captured(func() (tag string, err error) {
		tag, ran, err = f.s.runHanded(r, round.Round)
		return tag, err
	})
	if err == nil || ran.Handing != nil && f.s.takeBackLater(rows, ran, start) {
		return failure
	}
	return err
}

// takeBackLater follows a second round that has failed. It retracts the notices of the rows that PostgreSQL would not have come to,
// and says whether all were stored.
func (s *session) takeBackLater(rows []headedRow, ran handedRun, start reply.Mark) (stored bool) {
	begun := routine.CountRows(ran.Events)
	if begun == 0 {
		return false
	}
	for _, row := range rows {
		if row.Returns() {
			begun--
		}
		if begun == 0 {
			if row.end != start { // or the round's own would be lost for nothing
				s.Out.Retract(row.end)
			}
			return false
		}
	}
	return true
}

// runUnlessDeferred runs a statement under a fallback if it may owe AFTER triggers. One that is deferred cannot fail, and needs none.
func (s *session) runUnlessDeferred(c caller, round string) (tag string, ran handedRun, f fallback, err error) {
	r := c.outer
	owes := routine.MayOweAfter(r.Statement)
	if owes && r.Kind == analyze.Insert && round == "" && len(s.Tx.Savepoints()) == 0 {
		r.OnlyDeferred = true
		tag, ran, err = s.runHanded(r, round)
		if r.OnlyDeferred = false; !errors.Is(err, errMustRun) {
			return tag, ran, fallback{caller: c}, err
		}
	}
	if f, err = c.fallbackFor(owes, r.Plan); err != nil {
		return "", handedRun{}, f, err
	}
	tag, ran, err = s.runHanded(r, round)
	return tag, ran, f, err
}

func (c caller) Counted(q wire.Query) (_ routine.Answer, stored int, err error) {
	if err := c.Land(); err != nil {
		return routine.Answer{}, 0, err
	}
	return c.sendCounting(q, true)
}
