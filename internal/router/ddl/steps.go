package ddl

import (
	"context"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// changeSchemaInSteps runs DDL that cannot be in a transaction, such as CREATE INDEX CONCURRENTLY, a store at a time.
func (d *Runner) changeSchemaInSteps(r *state.Request) (string, error) {
	if _, err := d.planKeyChange(r); err != nil {
		return "", err
	}
	for _, rel := range r.Writes { // the store's own check comes too late, and finds no lock to go by
		err := d.Tx.Aside(d.Stores.First(), d.Login, d.Settings, func(conn *pool.Conn) error {
			_, err := conn.Exec(d.Tx.Context(), wire.Text(`SELECT cleave.require_team($1)`, strconv.Itoa(rel.Root.Group)))
			return err
		})
		if err != nil {
			return "", err
		}
	}
	stores, err := d.readyStores()
	if err != nil {
		return "", err
	}
	d.Tx.ChangedSchema = true
	tree, err := r.Tree()
	switch {
	case err != nil:
		return "", err
	case r.Alone && tree.GetCreateTableSpaceStmt() != nil:
		return d.createTablespace(stores, r, tree.GetCreateTableSpaceStmt().Tablespacename)
	case r.Alone && tree.GetDropTableSpaceStmt() != nil:
		return d.dropTablespace(stores, r)
	case !r.Alone || len(r.Writes) == 0:
	case detachOf(tree) == nil:
		return d.changeIndexes(r, false)
	case len(stores) > 1 || len(d.Tx.View.Catalog.Groups) > 0:
		return d.detachConcurrently(r)
	}
	return d.runOnEach(stores, r)
}

// readyStores returns the seeded stores, once all are up. What has no transaction must not begin without one of them.
func (d *Runner) readyStores() ([]*store.Store, error) {
	stores, err := d.seededStores()
	for i := 0; err == nil && i < len(stores); i++ {
		_, err = stores[i].AwaitBriefly(d.Tx.Context())
		err = d.explainOutage(stores[i], err)
	}
	return stores, err
}

// runOnEach runs a statement in one store after another. If it is a whole transaction, each commits it.
func (d *Runner) runOnEach(stores []*store.Store, r *state.Request) (tag string, err error) {
	for _, at := range stores {
		if tag, err = d.runOn(d.Tx.Participant(at), r); err != nil {
			gaveUp := slices.Contains([]string{sqlstate.Canceled, sqlstate.LockNotAvailable, sqlstate.Deadlock}, sqlstate.Of(err)) // which leaves it half done in PostgreSQL too
			if d.Tx.Outcome == txn.Committed && r.Kind == analyze.DDL && !sqlstate.IsRefusal(err) && !gaveUp {
				err = txn.OutcomeUnknown(at, err) // an earlier store has it
			}
			d.Tx.Outcome = txn.NotApplied
			return "", err
		}
		if r.Portal.Describe = false; r.Alone {
			d.Tx.Outcome = txn.Committed
		}
	}
	return tag, nil
}

func (d *Runner) runOn(p *txn.Participant, r *state.Request) (string, error) {
	if sql, err := d.forTablespacesOf(p, r.Query.SQL, r.Alone); sql == "" {
		return "", err
	} else if sql != r.Query.SQL {
		defer func(was wire.Query) { r.Query = was }(r.Query)
		r.Query = wire.Query{SQL: sql, Once: true}
	}
	p.Writer = true
	if r.Kind == analyze.DDL {
		if err := d.Tx.AwaitBarrier(p, r.Plan); err != nil {
			return "", err
		}
	}
	switch {
	case !r.Alone:
		return d.executor.RunInside(p, r)
	case r.Kind == analyze.DDL:
		return d.broadcastAlone(p, r)
	}
	return d.runUntilNotUpset(p, r)
}

// runUntilItWaits takes a statement that works concurrently as far as its first commit, and no further. It then waits for
// the table's users, finds one of the router's, and gives up. Done is a query that says whether it has come that far.
func (d *Runner) runUntilItWaits(ctx context.Context, at *store.Store, table string, statement wire.Query, done, name string) error {
	conn, err := d.Pools.Get(ctx, at, d.Login, d.Settings, pool.Aside)
	if err != nil {
		return err
	}
	defer conn.Release()
	defer conn.Close()
	if _, err := conn.Exec(ctx, wire.Query{SQL: `SET lock_timeout = '50ms'`}); err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, at.Last().Pool, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `LOCK ONLY `+table+` IN ROW EXCLUSIVE MODE`)
		for reached := false; err == nil && !reached; {
			if _, err = conn.Exec(ctx, statement); sqlstate.Of(err) == sqlstate.LockNotAvailable {
				err = tx.QueryRow(ctx, done, name).Scan(&reached)
			}
		}
		return err
	})
}
