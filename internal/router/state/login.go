package state

import (
	"context"
	"crypto/rand"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// loginTriggersSince is the first release of PostgreSQL that has them.
const loginTriggersSince = 170000

// ErrCountsLogins refuses a login trigger that would leave a trace of each pooled connection.
func ErrCountsLogins(trigger string) error {
	e := sqlstate.Errorf(sqlstate.Unsupported, "login trigger %s writes, and would do so for each of the routers' pooled connections too", trigger)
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
	name, err := r.countingTrigger(ctx, at, triggers)
	switch {
	case err != nil:
		return &wire.LostError{Cause: err.Error()}
	case name != "":
		return ErrCountsLogins(name)
	}
	return withPass(ctx, at, logIn)
}

// withPass satisfies cleave.check_pass. The pass is void by the time that a client could read it.
func withPass(ctx context.Context, at *store.Primary, logIn func(pass string) error) error {
	tx, err := at.Pool.Begin(ctx)
	if err != nil {
		return &wire.LostError{Cause: err.Error()}
	}
	defer func() { _ = tx.Rollback(ctx) }() // or else its connection is closed
	pass := rand.Text()
	if _, err := tx.Exec(ctx, `SELECT pg_advisory_xact_lock_shared(cleave.pass_key($1))`, pass); err != nil {
		return &wire.LostError{Cause: err.Error()}
	}
	return logIn(pass)
}

type loginTrigger struct {
	Name     string
	Function uint32
}

func (r *Shared) countingTrigger(ctx context.Context, at *store.Primary, triggers []loginTrigger) (name string, _ error) {
	if _, err := at.Store.Refresh(ctx); err != nil { // its function may be new
		return "", err
	}
	v, err := r.Tracker.Current(ctx)
	if err != nil {
		return "", err
	}
	for _, t := range triggers {
		if v.Analyzer.CountsPooledLogins(t.Function, []string{"public"}) {
			return t.Name, nil
		}
	}
	return "", nil
}
