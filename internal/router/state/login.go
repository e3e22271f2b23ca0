package state

import (
	"context"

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

// refuseCountedLogin comes before a pooled connection is opened. No event trigger sees another being made, so it asks each time.
func (r *Shared) refuseCountedLogin(ctx context.Context, at *store.Primary) error {
	if at.Store.Index != 0 || at.Store.Last().State.Release < loginTriggersSince {
		return nil
	}
	name, err := r.countingTrigger(ctx, at)
	switch {
	case err != nil:
		return &wire.LostError{Cause: err.Error()}
	case name != "":
		return ErrCountsLogins(name)
	}
	return nil
}

func (r *Shared) countingTrigger(ctx context.Context, at *store.Primary) (name string, _ error) {
	rows, _ := at.Pool.Query(ctx, analyze.LoginTriggersSQL)
	triggers, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Name     string
		Function uint32
	}])
	if err != nil || len(triggers) == 0 {
		return "", err
	}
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
