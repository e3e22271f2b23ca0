package exec

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/cross/join"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// A statement that spans stores starts over if a filter has failed in a fetch (join/fallible.go), or if its policies' tables
// have changed since its cut (join/steady.go). Both are errors in a store, so one that may meet them runs under savepoints.

var (
	beforeJoin = wire.Query{SQL: "SAVEPOINT cleave_join"}
	undoJoin   = wire.Query{SQL: "ROLLBACK TO cleave_join"}
	keepJoin   = wire.Query{SQL: "RELEASE cleave_join"}
)

const steadyTries = 8

// again is what a statement needs to start over.
type again struct {
	begun      []*txn.Participant // before it; any other can be dropped
	start      reply.Mark
	evaluating bool // its fetches are done
	marked     bool
	throughout bool // they last until it has been evaluated
	saved      []*txn.Participant
	holder     *pgx.Conn
}

// mark comes before the fetches.
func (a *across) mark(throughout bool) {
	if a.throughout = a.throughout || throughout && (len(a.begun) == 0 || a.x.MayNest(a.plan)); a.marked {
		return
	}
	a.marked = true
	for _, p := range a.participants {
		if slices.Contains(a.begun, p) {
			p.Owe(beforeJoin)
			a.saved = append(a.saved, p)
		}
	}
}

func (a *across) unmark() {
	for _, p := range a.saved {
		p.Owe(keepJoin)
	}
	a.saved, a.marked = nil, false
}

// startOver returns an AgainError if the statement has failed for one of those reasons and can be undone, or else its error.
func (a *across) startOver(r *state.Request, err error) error {
	switch tries := &r.Join; {
	case tries.Failure != nil && sqlstate.Of(err) == sqlstate.TooLarge:
		return tries.Failure
	case !a.marked:
		return err
	case join.IsUnsteady(err) && tries.Unsteady < steadyTries:
		tries.Unsteady++
	case !a.evaluating && join.MayBeNeedless(err) && tries.Failure == nil:
		tries.Failure = err
	default:
		return err
	}
	x := a.x
	if !x.Out.Unsent(a.start) {
		return err
	}
	for _, p := range a.participants {
		if !slices.Contains(a.saved, p) {
			x.Tx.Drop(p)
		} else if err := x.Tx.RollBackTo(p, undoJoin); err != nil {
			return err
		} else {
			x.Clock.Undone(p)
		}
	}
	a.unmark()
	x.Keys.Enforcer().Abandon()
	return &AgainError{Cause: err}
}

// holdStill keeps the writers of some tables out, and returns the id of the transaction that does so, or "". It takes no pooled connection,
// since the cut may need the last. No deadlock detector knows who waits for this one, so it gives up after a second.
func (a *across) holdStill(ctx context.Context, at int, tables []string) (id string) {
	p := a.participants[at]
	written := slices.Clone(p.Wrote)
	for _, rel := range a.plan.Writes {
		written = append(written, rel.Qualified)
	}
	if a.letGo(); slices.ContainsFunc(written, func(table string) bool { return slices.Contains(tables, table) }) {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, store.HoldLimit)
	defer cancel()
	var err error
	if a.holder, err = p.Store.Last().Connect(ctx); err != nil {
		return ""
	}
	_, err = a.holder.Exec(ctx, `SET lock_timeout = '200ms'; SET idle_in_transaction_session_timeout = '1s'; BEGIN; LOCK `+strings.Join(tables, ", ")+` IN SHARE MODE`)
	if err != nil || a.holder.QueryRow(ctx, `SELECT pg_current_xact_id()::text`).Scan(&id) != nil {
		a.letGo()
	}
	return id
}

func (a *across) letGo() {
	if a.holder != nil {
		_ = a.holder.Close(a.x.Life) // which rolls back
		a.holder = nil
	}
}
