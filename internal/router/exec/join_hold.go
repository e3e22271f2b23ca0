package exec

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"cleave/internal/base/contain"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// PostgreSQL takes a statement's table locks, then reads the schema, and then takes its snapshot. A statement that spans stores
// is planned first. So it takes those locks ahead of its fetches, and starts over if what it has waited for has outdated it.

// errOutdated reports a plan or a snapshot that is older than the statement's locks.
var errOutdated = errors.New("a table changed while the statement waited for its locks")

// errFailedByOldPlan takes its place once the transaction has failed.
func errFailedByOldPlan() error { return sqlstate.Errorf(sqlstate.Retry, "%v", errOutdated) }

// hold takes the statement's table locks in all its stores.
func (a *across) hold() error {
	var all contain.Group
	for _, p := range a.participants {
		all.Go(func() error { return a.holdIn(p) })
	}
	return all.Wait()
}

func (a *across) holdIn(p *txn.Participant) error {
	_, err := a.execHeld(p.Store.Index, nil)
	return err
}

// execHeld runs queries in a store, after taking the locks there.
func (a *across) execHeld(at int, queries []wire.Query) ([]wire.Result, error) {
	if s := a.stampIn(at); s != nil {
		return a.execStamped(s, at, queries)
	}
	return a.execHolding(at, nil, queries)
}

// execHolding runs a holdQuery between other queries, and returns their results.
func (a *across) execHolding(at int, before, after []wire.Query) ([]wire.Result, error) {
	var held wire.Result
	results, err := a.exec(at, slices.Concat(before, []wire.Query{a.holdQuery(at).To(&held)}, after))
	if len(held.Rows) == 0 {
		return nil, err
	}
	return a.unlessOutdated(at, a.checkHeld(at, held), results, err)
}

func (a *across) unlessOutdated(at int, outdated error, results []wire.Result, err error) ([]wire.Result, error) {
	if outdated != nil && err != nil && a.participants[at].Begun() {
		return nil, errFailedByOldPlan()
	}
	return results, cmp.Or(outdated, err)
}

// held returns, as arrays, the statement's tables in a store and their lock modes, and what cleave.traces is to check.
func (a *across) held(at int) (tableList, modeList, outlineList, nameList string) {
	var tables, modes, outlines []string
	add := func(mode string, relations []*catalog.Relation, kinds ...catalog.Kind) {
		for _, rel := range relations {
			if a.owner(rel) == at && slices.Contains(kinds, rel.Kind) && !slices.Contains(tables, rel.Qualified) {
				tables, modes, outlines = append(tables, rel.Qualified), append(modes, mode), append(outlines, rel.Outline)
			}
		}
	}
	add("ROW EXCLUSIVE", a.plan.Writes, catalog.Table, catalog.PartitionedTable)
	add("ROW SHARE", a.plan.Locks, catalog.Table, catalog.PartitionedTable)
	add("ACCESS SHARE", a.plan.Reads, catalog.Table, catalog.PartitionedTable)
	outlined := len(outlines) // a materialized view has none
	add("ACCESS SHARE", a.plan.Reads, catalog.MaterializedView)
	outlines = outlines[:outlined]
	names := a.plan.Stored
	if a.x.Tx.ChangedSchema {
		outlines, names = nil, nil
	}
	return literal.Array(tables), literal.Array(modes), literal.Array(outlines), literal.Array(names)
}

func (a *across) holdQuery(at int) wire.Query {
	tables, modes, outlines, names := a.held(at)
	if a.snapshotted != nil {
		return wire.Text(`SELECT cleave.hold_snapshot($1, $2), cleave.has_traces($1, $2, $3, $4)`, a.x.Token(), tables, outlines, names)
	}
	return wire.Text(`SELECT cleave.hold_tables($1, $2, $5), cleave.has_traces($1, $2, $3, $4)`, a.x.Token(), tables, outlines, names, modes)
}

// checkHeld takes the result of a holdQuery. It is called for different stores at once.
func (a *across) checkHeld(at int, result wire.Result) error {
	if err := a.checkVersion(result.Rows[0][0]); err != nil {
		return err
	}
	if string(result.Rows[0][1]) == "t" {
		a.traced.Store(at, nil)
		a.unsurveyed.Store(true)
		return errOutdated
	}
	return nil
}

// checkVersion takes a store's version of the schema, as that query gives it.
func (a *across) checkVersion(shown []byte) error {
	version, err := strconv.ParseInt(string(shown), 10, 64)
	if err != nil {
		return errOutdated
	}
	if version == 0 {
		a.unsurveyed.Store(true)
		return errOutdated
	}
	if version > a.cache.Catalog().Version && !a.x.Tx.ChangedSchema && !a.x.Spares(version, a.plan) {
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
	for at, p := range a.participants {
		if _, traced := a.traced.Load(at); traced {
			tables, _, outlines, names := a.held(at)
			if _, err := p.Store.Last().Pool.Exec(ctx, `SELECT cleave.note_traces($1, $2, $3)`, tables, outlines, names); err != nil {
				return cmp.Or[error](tx.Interruption(), errUnsurveyed)
			}
		}
		if _, err := awaitSurvey(ctx, p.Store, a.plan); err != nil {
			return cmp.Or(tx.Interruption(), err)
		}
	}
	if tx.Frozen != nil { // its snapshots will never show the survey
		return errUnsurveyed
	}
	return nil
}
