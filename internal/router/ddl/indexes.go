package ddl

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
	"cleave/internal/store/indexstep"
)

// An index is built, rebuilt or dropped concurrently a store at a time, and only the owner's rows can say whether that
// works. So the owner goes first, and the first store, whose catalog clients see, goes last. An index that is invalid in
// one store is then made so in all.

// changeIndexes runs such a statement, or REINDEX, on one table.
func (d *Runner) changeIndexes(r *state.Request, rebuilds bool) (string, error) {
	table := r.Writes[0].Root
	owner, err := d.Tx.Locate(table, false)
	if err != nil {
		return "", err
	}
	moves, err := d.requireTablespace(r)
	if err != nil {
		return "", err
	}
	var step *indexstep.Step
	if r.Alone {
		if step, err = indexstep.Begin(d.Tx.Context(), d.Stores.First(), owner, table.Qualified, droppedIndex(r)); err != nil {
			return "", err
		}
		defer step.Close(d.Life)
	}
	if r.Kind == analyze.DDL && d.Tx.View.Place(table.Group).Peer != "" { // a fence would refuse it at its very end
		if owner, err = d.Tx.Locate(table, true); err != nil {
			return "", err
		}
	}
	stores, err := d.seededStores()
	if err != nil {
		return "", err
	}
	if len(stores) == 1 && r.Alone {
		defer func() { _ = step.End(d.Life) }() // or else a sweep finds nothing to do
		return d.runOnEach(stores, r)
	}
	others := slices.DeleteFunc(slices.Clone(stores), func(at *store.Store) bool { return at == owner })
	slices.Reverse(others)
	if rebuilds {
		failed, err := indexstep.FailedTables(d.Tx.Context(), owner) // which takes no lock, since this transaction may have the table's
		if err != nil {
			return "", err
		} else if !moves && !slices.Contains(failed, table.Qualified) {
			others = nil
		} else if err := d.admitWhileMoving(r); err != nil {
			return "", err
		}
	}
	if !r.Alone {
		return d.runOnEach(append([]*store.Store{owner}, others...), r)
	}
	before, err := d.indexes(owner, table.Qualified)
	if err != nil {
		return "", err
	}
	tag, failure := d.runOnEach([]*store.Store{owner}, r)
	after, err := d.indexes(owner, table.Qualified)
	if err == nil {
		err = d.failEverywhere(stores, table.Qualified, failedOf(after))
	}
	if failure == nil && err == nil {
		if _, failure = d.runOnEach(others, r); failure != nil {
			err = d.failEverywhere(stores, table.Qualified, changed(before, after))
		}
	}
	if err == nil {
		err = step.End(d.Life)
	}
	if err == nil {
		return tag, failure
	}
	slog.Warn("a coordinator must bring a table's indexes into line", "table", table, "error", err)
	d.Tx.Outcome = txn.Unknown
	return "", cmp.Or(failure, txn.OutcomeUnknown(owner, err))
}

// droppedIndex returns the name, without its schema, of the index that a statement drops, or "".
func droppedIndex(r *state.Request) (name string) {
	tree, _ := r.Tree() // it has been parsed before
	for _, object := range tree.GetDropStmt().GetObjects() {
		_, name = analyze.SplitName(object.GetList().GetItems())
	}
	return name
}

func failedOf(indexes map[string]indexstep.Index) map[string]indexstep.Index {
	failed := maps.Clone(indexes)
	maps.DeleteFunc(failed, func(_ string, i indexstep.Index) bool { return !i.Failed })
	return failed
}

func changed(before, after map[string]indexstep.Index) map[string]indexstep.Index {
	all := maps.Clone(before)
	maps.Copy(all, after)
	maps.DeleteFunc(all, func(name string, _ indexstep.Index) bool { return before[name] == after[name] })
	return all
}

// indexes, like what follows, goes on after the client has cancelled its statement.
func (d *Runner) indexes(at *store.Store, table string) (map[string]indexstep.Index, error) {
	return indexstep.List(d.Life, at, table)
}

// failEverywhere leaves the indexes invalid in every store, and tells the routers, since no event trigger does.
func (d *Runner) failEverywhere(stores []*store.Store, table string, indexes map[string]indexstep.Index) error {
	if len(indexes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(d.Life, store.HoldLimit)
	defer cancel()
	for _, at := range stores {
		present, err := d.indexes(at, table)
		if err != nil {
			return err
		}
		for name, i := range indexes {
			if _, ok := present[name]; ok {
				_, err = at.Last().Pool.Exec(ctx, `SELECT cleave.invalidate_index($1::text::regclass)`, name)
			} else {
				err = d.createFailed(ctx, at, name, i)
			}
			if err != nil {
				return err
			}
		}
	}
	if _, err := stores[0].Last().Pool.Exec(ctx, `UPDATE cleave.catalog SET version = version + 1`); err != nil {
		return err
	}
	d.Tx.AnnounceSchema()
	return nil
}

// createFailed makes an invalid index without reading a row.
func (d *Runner) createFailed(ctx context.Context, at *store.Store, name string, i indexstep.Index) error {
	build := wire.Query{SQL: strings.Replace(i.Definition, " INDEX ", " INDEX CONCURRENTLY ", 1), Once: true}
	return d.runUntilItWaits(ctx, at, i.Table, build, `SELECT EXISTS (SELECT FROM pg_index WHERE indexrelid::regclass::text = $1)`, name)
}
