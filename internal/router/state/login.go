package state

import (
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// loginTriggersSince is the first release of PostgreSQL that has them.
const loginTriggersSince = 170000

// ErrCountsLogins refuses a login trigger that would leave a trace of each pooled connection.
func ErrCountsLogins(trigger string) error {
	e := unsupported.Role.Errorf("login trigger %s writes, and would do so for each of the routers' pooled connections too", trigger)
	e.Hint = analyze.SparePooled
	e.Detail = "If it exists already, ALTER EVENT TRIGGER ... DISABLE on a direct connection to the first store lets routers in."
	return e
}

// vetLogin has a pooled connection opened. No event trigger sees another being made, so it asks each time.
func (r *Shared) vetLogin(ctx context.Context, at *store.Primary, logIn func(pass string) error) error {
	if at.Store.Index != 0 || at.Store.Last().State.Release < loginTriggersSince {
		return logIn("")
	}
	rows, _ := at.Pool.Query(ctx, analyze.LoginTriggersSQL)
	triggers, err := pgx.CollectRows(rows, pgx.RowToStructByPos[loginTrigger])
	if err != nil {
		return &wire.LostError{Cause: err.Error()}
	} else if len(triggers) == 0 {
		return logIn("")
	}
	if triggers, err = r.countingTriggers(ctx, at, triggers); err != nil {
		return &wire.LostError{Cause: err.Error()}
	}
	pass := []string{rand.Text()}
	for _, t := range triggers {
		var can bool
		if err := at.Pool.QueryRow(ctx, `SELECT cleave.can_spare($1)`, t.Function).Scan(&can); err != nil {
			return &wire.LostError{Cause: err.Error()}
		} else if !can || t.Name < "\"" || t.Name >= "~" { // or it would not fire between cleave's two
			return ErrCountsLogins(t.Name)
		}
		pass = append(pass, strconv.FormatUint(uint64(t.Function), 10))
	}
	return withPass(ctx, at, strings.Join(pass, ":"), logIn)
}

// withPass satisfies cleave.check_pass. The pass is void by the time that a client could read it.
// Logins that spare functions take turns, since above READ COMMITTED the second to write one would fail.
func withPass(ctx context.Context, at *store.Primary, pass string, logIn func(pass string) error) error {
	tx, err := at.Pool.Begin(ctx)
	if err != nil {
		return &wire.LostError{Cause: err.Error()}
	}
	defer func() { _ = tx.Rollback(ctx) }() // or else its connection is closed
	const sql = `SELECT pg_advisory_xact_lock_shared(cleave.pass_key($1)), CASE WHEN $1 LIKE '%:%' THEN pg_advisory_xact_lock(hashtextextended('cleave login', 0)) END`
	if _, err := tx.Exec(ctx, sql, pass); err != nil {
		return &wire.LostError{Cause: err.Error()}
	}
	return logIn(pass)
}

type loginTrigger struct {
	Name     string
	Function uint32
}

func (r *Shared) countingTriggers(ctx context.Context, at *store.Primary, triggers []loginTrigger) ([]loginTrigger, error) {
	g, err := at.Store.Refresh(ctx) // its function may be new
	if err != nil {
		return nil, err
	}
	v, err := r.Tracker.AwaitCatalog(ctx, g.State.Schema)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(triggers, func(t loginTrigger) bool { return !v.Analyzer.CountsPooledLogins(t.Function, []string{"public"}) }), nil
}
