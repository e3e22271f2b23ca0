package exec

import (
	"context"
	"errors"
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// A schema change can commit between a statement's plan and its locks, and the store then runs triggers, views and functions that
// the plan does not show. The store says so at the end of the statement's own pipeline. The router then plans it again, and keeps
// for the session what the new code has left on the connection. If that code needed something beforehand, the statement is
// undone and starts over, or fails.

// ErrOutplanned fails such a statement.
var ErrOutplanned = sqlstate.Errorf(sqlstate.Retry, "could not serialize access: a schema change gave the statement other code to run while it was under way")

// mayBeOutplanned is false in a transaction that has changed the schema, which keeps other changes out.
func (x *Executor) mayBeOutplanned(r *state.Request) bool {
	return state.RunsQuery(r) && r.Kind != analyze.DDL && !r.NoTransaction && !x.Tx.ChangedSchema
}

// QueueSchemaCheck follows a statement in its pipeline.
func (x *Executor) QueueSchemaCheck(p *txn.Participant, r *state.Request) {
	if x.mayBeOutplanned(r) {
		p.QueueSchemaCheck(r.Version)
	}
}

// checkSchemaAfter is that for a statement which has had to end its pipeline, and has returned err.
func (x *Executor) checkSchemaAfter(p *txn.Participant, r *state.Request, err error) error {
	if err != nil || !x.mayBeOutplanned(r) {
		return err
	}
	p.QueueSchemaCheck(r.Version)
	_, err = x.Tx.Send(p, &x.relay)
	return err
}

// catchUpRouted is CatchUp for a statement, and for the reads that have gone along with it.
func (x *Executor) catchUpRouted(r *state.Request) error {
	if !x.Attempt.Outplanned {
		return nil
	}
	requests := []*state.Request{r}
	if r.Convoy != nil {
		requests = append(requests, r.Convoy.Requests()...)
	}
	return x.CatchUp(r.RanAt, requests, r)
}

// CatchUp follows statements that have succeeded in one pipeline, and gives them the plans that they should have had.
// The caller's AfterStatement is for the leader.
func (x *Executor) CatchUp(p *txn.Participant, requests []*state.Request, leader *state.Request) error {
	if x.Attempt.Outplanned = false; len(requests) == 0 {
		return nil
	}
	if newer, err := x.awaitSchemaOf(p.Store, requests[0].Version); err != nil {
		return abandon(p, err)
	} else if !newer {
		return nil
	}
	for _, r := range requests {
		if err := x.planAgain(p, r); err != nil {
			return err
		}
		if r != leader && r.SessionState {
			if err := x.FollowSessionState(r); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitSchemaOf says whether a store has a later schema than some version, and returns once the router has that too.
func (x *Executor) awaitSchemaOf(at *store.Store, planned int64) (bool, error) {
	ctx, cancel := context.WithTimeout(x.Tx.Context(), store.HoldLimit)
	defer cancel()
	g, err := at.Refresh(ctx)
	if err != nil || g.State.Catalog <= planned {
		return false, err
	}
	x.Stores.First().Kick()
	_, err = x.Tracker.AwaitCatalog(ctx, g.State.Catalog)
	return true, err
}

func (x *Executor) planAgain(p *txn.Participant, r *state.Request) (err error) {
	earlier := r.Plan
	if r.Statement, err = x.AnalyzeAgain(r.Statement); err == nil {
		err = x.DDL.Replan(r)
	}
	if err != nil {
		return abandon(p, err)
	}
	gain, split := r.GainOver(earlier), len(x.Tx.View.Seeded) > 1
	if !gain.Any() && !r.Opaque { // whose settings are sought among all that the schema names
		r.Plan = earlier
		return nil
	}
	r.RanAt = p
	x.NoteUse(p, r)
	committed := earlier.Commits && r.Alone
	if !committed && (strategy.NeedsForesight(gain, split) || split && (!x.staysIn(p.Store, gain) || x.missedBarrier(p.Store, gain, earlier))) {
		if x.Keeper.RiskSettings(p, r); r.SessionLock || r.Opaque || r.State.Stays {
			return abandon(p, ErrOutplanned)
		}
		return ErrOutplanned
	}
	if earlier.SessionState && !r.SessionState { // the change may have come just after it ran
		if err := x.FollowSessionState(&state.Request{Statement: analyze.Statement{SQL: r.SQL, Plan: earlier}, Query: r.Query, RanAt: p}); err != nil {
			return err
		}
	}
	if len(gain.Sequences) > 0 || gain.Traits&(analyze.Opaque|analyze.Unknown) != 0 {
		x.Sequences.MissPending()
		x.Sequences.Miss(r.Plan)
	}
	if !r.SessionState && !r.Advisory && !r.Temp && !r.Notifies && !r.State.Any() {
		return nil
	}
	if err := x.Tx.Open(p); err != nil {
		return err
	}
	x.noteLasting(p, r)
	x.noteNotifies(p, r)
	state.QueueGuardWaitAfter(p, r)
	_, err = x.Tx.Send(p, nil)
	return err
}

// staysIn says whether all that a statement has gained belongs in the store that has run it, and enters those groups.
func (x *Executor) staysIn(at *store.Store, gain analyze.Gain) bool {
	if at.Index != 0 && gain.Traits&(analyze.Advisory|analyze.Temp|analyze.Unknown|analyze.SystemCatalog) != 0 {
		return false
	}
	for _, rel := range slices.Concat(gain.Writes, gain.Sequences) {
		if owner, err := x.Tx.Locate(rel, true); err != nil || owner != at {
			return false
		}
	}
	return true
}

// missedBarrier says whether a statement has come to read tables in which it may have seen half of a commit.
func (x *Executor) missedBarrier(at *store.Store, gain analyze.Gain, earlier *analyze.Plan) bool {
	return len(gain.Reads) > 0 && len(at.Last().State.Marks) > 0 && x.Tx.Frozen == nil && !earlier.Opaque && !earlier.Unknown
}

// abandon closes a pooled connection on which a statement may have left what no rollback undoes.
func abandon(p *txn.Participant, err error) error {
	if conn := p.Conn(); conn != nil && !conn.Pinned() {
		_, _ = conn.Exec(context.Background(), wire.Query{SQL: `SELECT pg_catalog.pg_advisory_unlock_all()`, Once: true}) // closing does that later
		conn.Close()
	}
	return err
}

// undoOutplanned follows a CatchUp that has failed. The statement can start over if its stores had nothing else of the session.
func (x *Executor) undoOutplanned(r *state.Request, err error, homes []*store.Store, untouched bool, start reply.Mark, entered int) error {
	if !errors.Is(err, ErrOutplanned) || !untouched || !x.Out.Retract(start) {
		if r.Convoy == nil {
			x.Out.RetractRows(start)
		}
		return err
	}
	x.dropUnmarked(homes, nil)
	x.Tx.LeaveGroups(entered)
	x.Keys.Enforcer().Abandon()
	return &AgainError{Cause: err, AsSent: true}
}
