package front

import (
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/cross/routine"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
)

// fireAfter runs a statement without its AFTER triggers, and then those. The round is empty unless its BEFORE triggers have run, for these rows.
func (s *session) fireAfter(r *state.Request, round string, rows []headedRow) (string, error) {
	c, start := caller{s, r}, s.Out.Mark()
	tag, ran, f, err := s.runUnlessDeferred(c, round)
	if err != nil && ran.Handing != nil {
		s.takeBackLater(rows, ran, start)
		err = f.fireOwed(ran, err)
	}
	if err != nil {
		return "", err
	}
	err = f.release()
	for i := 0; err == nil && i < len(ran.Events); i++ {
		if !ran.Events[i].Before {
			_, err = routine.Fire(c, s.Tx.View.Analyzer, ran.handed.Plan, ran.Events[i])
		}
	}
	return tag, err
}

// headedRow is one whose BEFORE triggers have run.
type headedRow struct {
	routine.Row
	end reply.Mark // of their notices
}

// fireAround runs the triggers that come before a statement's rows too.
func (s *session) fireAround(r *state.Request, handed analyze.Statement) (string, error) {
	c := caller{s, r}
	f, err := c.fallbackFor(routine.MayOweBefore(handed), routine.BeforeTriggers(s.Tx.View.Analyzer, handed.Plan)...)
	if err != nil {
		return "", err
	}
	handed, rows, err := s.fireBefore(f, handed)
	if err == nil {
		err = f.release()
	}
	if err != nil {
		return "", err
	}
	second, err := s.secondRound(r, handed, rows, false)
	if err != nil {
		return "", err
	}
	tag, err := s.fireAfter(r, second.Round, rows)
	switch {
	case err != nil || second.Rows < 0:
	case tag == wire.Suspended && int64(r.Portal.MaxRows) < second.Rows: // nothing tells how many it has written
		return "", unsupported.StoredCode.Errorf("the statement's BEFORE trigger uses several stores, so its client must ask for all the rows that it returns at once")
	case tag != wire.Suspended && pgconn.NewCommandTag(tag).RowsAffected() != second.Rows:
		return "", sqlstate.Errorf(sqlstate.Retry, "could not serialize access: a row has ceased to match while its triggers ran")
	}
	return tag, err
}

// inner returns a request for a round whose answer is not the client's.
func (c caller) inner(handed analyze.Statement) *state.Request {
	return &state.Request{Statement: handed, Sent: c.outer.Sent, Query: c.outer.Query, Portal: wire.Portal{Describe: true}, Next: 'S', Counted: c.outer.Counted}
}

// fireBefore runs a statement's first round, and its rows' triggers. It returns the plan that is now current.
func (s *session) fireBefore(f fallback, handed analyze.Statement) (_ analyze.Statement, fired []headedRow, _ error) {
	var ran handedRun
	start := s.Out.Mark()
	_, failure := f.captured(func() (tag string, err error) {
		tag, ran, err = s.runHanded(f.inner(handed), routine.FirstRound(handed.Plan))
		return tag, err
	})
	if failure != nil && (ran.Handing == nil || routine.CountRows(ran.Events) == 0) {
		return handed, nil, failure
	}
	rows, err := routine.RowsOf(s.Tx.View.Analyzer, ran.handed, ran.Events)
	if handed = ran.handed; err == nil && failure != nil {
		failure, err = f.rollBack(failure)
	}
	if err != nil {
		return handed, nil, err
	}
	if handed.Kind != analyze.Insert { // its notices will come again
		s.Out.Retract(start)
	}
	for i := 0; err == nil && i < len(rows); i++ {
		if err = rows[i].Fire(f.caller, s.Tx.View.Analyzer, handed.Plan); err == nil && i == len(rows)-1 {
			err = f.Land()
		}
		if err == nil {
			fired = append(fired, headedRow{rows[i], s.Out.Mark()})
		}
	}
	if err != nil && fired != nil {
		failure, err = f.rollBack(err)
	}
	if err == nil && failure != nil {
		err = f.storeOwed(handed, fired, failure)
	}
	return handed, fired, err
}

// secondRound makes a request that of the second round.
func (s *session) secondRound(r *state.Request, handed analyze.Statement, fired []headedRow, stops bool) (second routine.SecondRound, err error) {
	rows := make([]routine.Row, len(fired))
	for i := range fired {
		rows[i] = fired[i].Row
	}
	if second, err = routine.SecondRoundOf(handed, r.Query, rows, stops); err == nil && second.Rows < 0 {
		err = s.Rewrite(r, second.Query)
	}
	if err != nil {
		return second, err
	}
	if r.Statement, err = routine.Handed(s.Tx.View.Analyzer, r.Statement, true); err != nil || !sameTriggers(r.Plan, handed.Plan) {
		return second, errTriggersChanged
	}
	return second, nil
}

var errTriggersChanged = sqlstate.Errorf(sqlstate.Retry, "could not serialize access: the statement's triggers have changed while it was under way")

func sameTriggers(a, b *analyze.Plan) bool {
	return slices.EqualFunc(a.Handed, b.Handed, func(a, b analyze.Trigger) bool { return a.OID == b.OID })
}

// handedRun is what a statement that leaves triggers to the router has come back with, even if it has failed.
type handedRun struct {
	*state.Handing                   // nil if it has failed with no event
	handed         analyze.Statement // with the plan that is now current
}

// runHanded runs such a statement.
func (s *session) runHanded(r *state.Request, round string) (string, handedRun, error) {
	h, handed := &state.Handing{Round: round}, r.Statement
	s.Handing = h
	tag, failure := s.run(r, (*call).choose)
	if s.Handing = nil; failure != nil && (h.Notes == nil || (caller{s, r}).Catch(failure) == nil) {
		return "", handedRun{}, failure
	}
	s.Deferral.EndCall()
	if h.Bytes > routine.MaxBytes {
		return "", handedRun{}, sqlstate.Errorf(sqlstate.TooLarge, "the statement's triggers use several stores, and have fired for more than %d MiB of rows", routine.MaxBytes>>20)
	}
	if r.Kind == analyze.CopyIn && r.RanAt != nil && failure == nil {
		if _, err := s.Tx.Exec(r.RanAt, state.EndHanding); err != nil {
			return "", handedRun{}, err
		}
	}
	// A schema change may have come before it had its locks.
	handed, err := s.AnalyzeAgain(handed)
	if err != nil {
		return "", handedRun{}, err
	}
	if handed, err = routine.Handed(s.Tx.View.Analyzer, handed, round != ""); err != nil || !h.Began.Completed() && !h.Deferred || !sameTriggers(handed.Plan, h.Planned) {
		return "", handedRun{}, errTriggersChanged
	}
	for _, note := range h.Notes {
		event, err := routine.Noted(note, string(h.Began.Rows[0][0]))
		if err != nil {
			return "", handedRun{}, err
		}
		h.Events = append(h.Events, event)
	}
	return tag, handedRun{h, handed}, failure
}
