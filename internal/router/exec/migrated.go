package exec

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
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
		p.QueueSchemaCheck(x.holdsThrough(r.Plan))
	}
}

// checkSchemaAfter is that for a statement which has had to end its pipeline, and has returned err.
func (x *Executor) checkSchemaAfter(p *txn.Participant, r *state.Request, err error) error {
	if err != nil || !x.mayBeOutplanned(r) {
		return err
	}
	p.QueueSchemaCheck(r.Version)
	err = x.Tx.Send(p, &x.relay)
	return err
}

// catchUpRouted is CatchUp for a statement, and for the reads that have gone along with it.
func (x *Executor) catchUpRouted(r *state.Request) error {
	if !x.Attempt.Outplanned {
		return nil
	}
	requests := []*state.Request{r}
	if r.Followers != nil {
		requests = append(requests, r.Followers.Requests()...)
	}
	return x.CatchUp(r.RanAt, requests, r)
}

// CatchUp follows statements that have succeeded in one pipeline, and gives them the plans that they should have had.
// The caller's AfterStatement is for the leader.
func (x *Executor) CatchUp(p *txn.Participant, requests []*state.Request, leader *state.Request) error {
	if x.Attempt.Outplanned = false; len(requests) == 0 {
		return nil
	}
	planned := x.Tx.View.Catalog
	for i, r := range requests {
		known := p.Store.Last().State
		if i == 0 || r.Plan != requests[i-1].Plan && (known.Unsurveyed || known.Schema > x.Tracker.Latest().Catalog.Version) {
			if _, err := x.awaitSchemaOf(x.SparingSavepoints(), p.Store, r.Plan); err != nil {
				return abandon(p, cmp.Or(x.Tx.Interruption(), err))
			}
		}
		if x.Tracker.Latest().Catalog.Version <= r.Version {
			continue
		}
		retyped := r.Query.Reusable != "" && strategy.Retyped(r.Statement, planned, x.Tracker.Latest().Catalog)
		if err := x.planAgain(p, r); err != nil {
			return err
		}
		if retyped {
			return ErrOutplanned
		}
		if r != leader && r.SessionState {
			if err := x.FollowSessionState(r); err != nil {
				return err
			}
		}
	}
	return nil
}

// gainOf returns what a store's schema gives a statement that its plan lacks.
func (x *Executor) gainOf(ctx context.Context, at *store.Store, st analyze.Statement) (analyze.Gain, error) {
	newer, err := x.awaitSchemaOf(ctx, at, st.Plan)
	if temporary, _ := x.TempFunctionsIn(st); err != nil || !newer || len(temporary) > 0 { // no other session can replace those
		return analyze.Gain{}, err
	}
	later, err := x.Tracker.Latest().Analyzer.Get(st.SQL, st.Path)
	if err != nil {
		return analyze.Gain{}, err
	}
	return later[0].GainOver(st.Plan), nil
}

// awaitSchemaOf says whether a store has a later schema than a plan's, and returns once the router has that too.
func (x *Executor) awaitSchemaOf(ctx context.Context, at *store.Store, plan *analyze.Plan) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, store.HoldLimit)
	defer cancel()
	g, err := at.Refresh(ctx)
	if err != nil {
		return false, err
	}
	version := g.State.Schema
	if g.State.Unsurveyed && at.Index != 0 { // the first store's own changes are in its catalog
		if version, err = awaitSurvey(ctx, at, plan); err != nil {
			return false, err
		}
	}
	if version <= plan.Version || !g.State.Unsurveyed && x.spares(ctx, version, plan) {
		return false, nil
	}
	x.Stores.First().Kick()
	_, err = x.Tracker.AwaitCatalog(ctx, version)
	return true, err
}

// spares says whether a version is the only one after a plan's, and is known to have left alone all that the plan reaches. A catalog takes
// a while to load, and every statement in every store would otherwise wait for that, each with a connection.
func (x *Executor) spares(ctx context.Context, version int64, plan *analyze.Plan) bool {
	first := x.Stores.First()
	if first.Last().State.Schema < version {
		_, _ = first.Refresh(ctx) // after a failure it shows another version
	}
	return version != plan.Version && version == x.holdsThrough(plan)
}

// Spares is that with a short wait, since the first store may be down.
func (x *Executor) Spares(version int64, plan *analyze.Plan) bool {
	ctx, cancel := context.WithTimeout(x.Tx.Context(), store.Lease)
	defer cancel()
	return x.spares(ctx, version, plan)
}

// holdsThrough returns the last version that a plan is known to be right for. A store that is told that one raises no alarm for the
// statements of other tables, while the router loads its catalog.
func (x *Executor) holdsThrough(plan *analyze.Plan) int64 {
	if g := x.Stores.First().Last(); g != nil && g.State.Altered != nil && g.State.Altered.Version == plan.Version+1 && isSparedBy(g.State.Altered, plan) {
		return plan.Version + 1
	}
	return plan.Version
}

func isSparedBy(altered *store.Altered, plan *analyze.Plan) bool {
	if !strategy.Transparent(plan) {
		return false
	}
	concerns := func(rel *catalog.Relation) bool {
		return rel.Kind != catalog.Table && rel.Kind != catalog.Sequence || rel.Children != nil || rel.RowSecurity || rel.HasRules || altered.Tables[rel.OID] != "" ||
			slices.Contains(slices.Collect(maps.Values(altered.Tables)), rel.Name)
	}
	reached := slices.Concat(plan.Reads, plan.Writes, plan.Locks, plan.Consults, plan.Sequences)
	for _, change := range plan.Changes {
		for _, key := range change.Table.ReferencedBy {
			rekeys := slices.ContainsFunc(key.ParentColumns, func(c *catalog.Column) bool { return c.Generated || slices.Contains(change.Columns, c) })
			if change.Deleted && writesChildren(key.OnDelete) || rekeys && writesChildren(key.OnUpdate) {
				return false
			} else if change.Deleted || rekeys { // as any BEFORE trigger may
				reached = append(reached, key.Child, key.Child.Root)
			}
		}
	}
	return !slices.ContainsFunc(reached, concerns)
}

func writesChildren(action catalog.Action) bool {
	return action != catalog.NoAction && action != catalog.Restrict
}

var errUnsurveyed = sqlstate.Errorf(sqlstate.Retry, "a table or function has just been changed by DDL that bypassed the routers")

// awaitSurvey waits until a coordinator has found what DDL on a direct connection has done to a statement, and returns the store's version then.
func awaitSurvey(ctx context.Context, at *store.Store, plan *analyze.Plan) (version int64, _ error) {
	tables := []string{}
	for _, rel := range slices.Concat(plan.Writes, plan.Locks, plan.Reads) {
		tables = append(tables, rel.Qualified)
	}
	for {
		err := at.Last().Pool.QueryRow(ctx, `SELECT cleave.version_for($1)`, tables).Scan(&version)
		if err == nil && version > 0 {
			return version, nil
		} else if err != nil || !sleep.For(ctx, timing.WatchEvery/4) {
			return 0, errUnsurveyed
		}
	}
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
		return abandon(p, err)
	}
	x.noteLasting(p, r)
	x.noteNotifies(p, r)
	state.QueueGuardWaitAfter(p, r)
	err = x.Tx.Send(p, nil)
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

func abandon(p *txn.Participant, err error) error {
	p.Abandon()
	return err
}

// undoOutplanned follows a CatchUp that has failed. The statement can start over if its stores had nothing else of the session.
func (x *Executor) undoOutplanned(r *state.Request, t *routed, err error) error {
	if !errors.Is(err, ErrOutplanned) || !t.untouched || !x.Out.Retract(t.start) {
		if r.Followers == nil {
			x.Out.RetractRows(t.start)
		} else if x.Out.Retract(t.start) { // the error is then the first one's
			r.Followers = nil
		}
		return err
	}
	x.undo(t)
	x.Keys.Enforcer().Abandon()
	return &AgainError{Cause: err, AsSent: true}
}
