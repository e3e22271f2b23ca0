package exec

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// PostgreSQL takes a statement's table locks, then reads the schema, and then takes its snapshot. A statement that spans stores
// is planned first. So it takes those locks ahead of its fetches, and starts over if what it has waited for has outdated it.

// errOutdated reports a plan or a snapshot that is older than the statement's locks.
var errOutdated = errors.New("a table changed while the statement waited for its locks")

// hold takes the statement's table locks in all its stores.
func (a *across) hold() error {
	var all errgroup.Group
	for at, p := range a.participants {
		all.Go(func() error {
			defer a.listener.use(at)()
			results, err := a.x.Tx.Exec(p, a.holdQuery(at))
			if err != nil {
				return err
			}
			return a.checkHeld(results[0])
		})
	}
	return all.Wait()
}

func (a *across) holdQuery(at int) wire.Query {
	var tables, modes []string
	add := func(mode string, relations []*catalog.Relation) {
		for _, rel := range relations {
			if a.owner(rel) == at && (rel.Kind == catalog.Table || rel.Kind == catalog.PartitionedTable) && !slices.Contains(tables, rel.Qualified) {
				tables, modes = append(tables, rel.Qualified), append(modes, mode)
			}
		}
	}
	add("ROW EXCLUSIVE", a.plan.Writes)
	add("ROW SHARE", a.plan.Locks)
	add("ACCESS SHARE", a.plan.Reads)
	if a.snapshotted != nil {
		return wire.Text(`SELECT cleave.hold_snapshot($1, $2)`, a.x.Token, literal.Array(tables))
	}
	return wire.Text(`SELECT cleave.hold_tables($1, $2, $3)`, a.x.Token, literal.Array(tables), literal.Array(modes))
}

// checkHeld takes the result of a holdQuery. It is called for different stores at once.
func (a *across) checkHeld(result wire.Result) error {
	version, err := strconv.ParseInt(string(result.Rows[0][0]), 10, 64)
	if err != nil {
		return errOutdated
	}
	if version == 0 {
		a.unsurveyed.Store(true)
		return errOutdated
	}
	if version > a.cache.Catalog().Version && !a.x.Tx.ChangedSchema {
		a.newer.Store(version)
		return errOutdated
	}
	return nil
}

// awaitNewer returns once the router has any later catalog that a store has shown.
func (a *across) awaitNewer() (err error) {
	if a.unsurveyed.Load() {
		if err := a.awaitSurveys(); err != nil {
			return err
		}
	}
	if version := a.newer.Load(); version != 0 {
		a.x.Stores.First().Kick()
		_, err = a.x.Tracker.AwaitCatalog(a.x.Tx.Context(), version)
	}
	return err
}

func (a *across) awaitSurveys() error {
	tx := &a.x.Tx
	ctx, cancel := context.WithTimeout(tx.Context(), store.HoldLimit)
	defer cancel()
	for _, p := range a.participants {
		if _, err := awaitSurvey(ctx, p.Store, a.plan); err != nil {
			return cmp.Or(tx.Interruption(), err)
		}
	}
	if tx.Frozen != nil { // its snapshots will never show the survey
		return errUnsurveyed
	}
	return nil
}
