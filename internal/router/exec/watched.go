package exec

import (
	"context"
	"slices"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A barrier covers what was visible before it began. Just after it, a client can see a transaction on its decider and
// then write a table here. A statement that reads both that table and one of the transaction's would show the effect
// without its cause. So it first marks the table as watched, and a watched table's writers pass a barrier before they
// commit, as a crossed table's do.
//
// A table can also become crossed while a statement runs that had nothing to mark. Such a statement is run again, or
// fails. models/watch.pml checks both rules.

// mayNeedWatch is false for a statement that needs no marks, whichever tables are crossed.
func (x *Executor) mayNeedWatch(r *state.Request) bool {
	return len(x.Tx.View.Seeded) > 1 && x.Tx.Frozen == nil && strategy.RelatesTables(r.Plan)
}

// toWatch returns the tables that must be watched while a statement runs in a store.
func (x *Executor) toWatch(at *store.Store, state *store.State, r *state.Request) (tables []string) {
	// While all tables are crossed, none needs watching. That mark is left out, as it may end at any moment.
	crossed := func(table string) bool { return xact.CrossedByName(state, table) }
	cannotRunAgain := r.Commits
	if r.Opaque && (cannotRunAgain || crossed(store.AllTables)) {
		return txn.WholeStore
	}
	reads := cannotRunAgain || slices.ContainsFunc(txn.CrossedReads(state, r.Plan), crossed)
	for _, rel := range r.Reads {
		// A statement that commits by itself passes its one barrier before it reads.
		passesOn := r.Alone && slices.ContainsFunc(r.Writes, func(to *catalog.Relation) bool {
			return to != rel && (crossed(to.Qualified) || xact.Watched(state, to.Qualified))
		})
		if (reads || passesOn) && !crossed(rel.Qualified) && x.Tx.View.Place(rel.Group).Store == at {
			tables = append(tables, rel.Qualified)
		}
	}
	return tables
}

// Watching runs a statement in the store that evaluates it, under the marks that it needs.
func (x *Executor) Watching(p *txn.Participant, r *state.Request, run func() (string, error)) (string, error) {
	if !x.mayNeedWatch(r) {
		tag, err := run()
		return tag, x.Tx.ConfirmSnapshot(p, err)
	}
	w, err := x.markWatched(p, r)
	if err != nil {
		return "", err
	}
	start, stop := x.Out.Mark(), x.Tx.KeepWatched(p.Store, w.tables)
	tag, enough := "", true
	holds := func() (bool, error) {
		if enough = enough && (r.Commits || x.stillWatched(p.Store, r, w)); !enough {
			return false, txn.ErrMarksChanged
		}
		return true, nil
	}
	_ = x.Out.Provided(holds, func() (bool, error) { // enough has its outcome
		tag, err = run()
		if stop(); err != nil && sqlstate.Of(err) != sqlstate.ForeignKeyViolation {
			enough = true
			return true, nil
		}
		return holds()
	})
	if enough {
		return tag, err
	}
	p.RetireBarrier()
	if err != nil || !strategy.LeavesNothing(r.Plan) || r.Portal.Name != "" || !x.Out.Unsent(start) {
		return "", txn.ErrMarksChanged
	}
	if err := x.confirmHarmless(p, r); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(x.Tx.Context(), store.HoldLimit)
	defer cancel()
	if _, err := p.Store.Refresh(ctx); err != nil {
		return "", err
	}
	return "", &AgainError{Cause: txn.ErrMarksChanged}
}

// markWatched returns once the store's state has those marks.
func (x *Executor) markWatched(p *txn.Participant, r *state.Request) (watch, error) {
	for {
		g, err := p.Store.AwaitBriefly(x.Tx.Context())
		if err != nil {
			return watch{}, err
		}
		w := watch{g.State, x.toWatch(p.Store, g.State, r)}
		err = x.Tx.MarkWatched(p, g.State, w.tables)
		if err != nil || len(w.tables) == 0 || p.Store.Last().State.Version == g.State.Version { // or the store would take them for news
			return w, err
		}
	}
}

// stillWatched says whether the marks that a statement has run under were enough. A table is not written by a decided
// transaction before its mark shows in every lease that runs.
func (x *Executor) stillWatched(at *store.Store, r *state.Request, w watch) bool {
	g, err := at.AwaitBriefly(x.Tx.Context())
	return err == nil && (g.State.Version == w.state.Version ||
		!slices.ContainsFunc(x.toWatch(at, g.State, r), func(table string) bool {
			return !slices.Contains(w.tables, table) || !xact.Watched(g.State, table)
		}))
}

// watch is what one run of a statement relies on.
type watch struct {
	state  *store.State // by which its tables were marked
	tables []string
}
