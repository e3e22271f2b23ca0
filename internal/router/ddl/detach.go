package ddl

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/indexstep"
)

// A concurrent detach marks the partition as pending, waits for the table's users, and completes. Each store does so in
// turn, and the first store, whose catalog clients see, goes last. If that is interrupted, the router makes the partition
// pending there. The client's FINALIZE, or after the loss of a router its next try, takes each store on from where it is.

const (
	isPendingSQL = `SELECT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = to_regclass($1) AND inhdetachpending)`
	stageSQL     = `SELECT coalesce((SELECT inhdetachpending::int FROM pg_inherits WHERE inhparent = to_regclass($1) AND inhrelid = to_regclass($2)), 2)`
)

// What stageSQL returns.
const (
	partitionAttached = iota
	partitionPending
	partitionDetached
)

// detachOf returns the command of DETACH PARTITION ... CONCURRENTLY or FINALIZE, and otherwise nil.
func detachOf(tree *pg.Node) *pg.AlterTableCmd {
	for _, n := range tree.GetAlterTableStmt().GetCmds() {
		if cmd := n.GetAlterTableCmd(); cmd.GetDef().GetPartitionCmd().GetConcurrent() || cmd.GetSubtype() == pg.AlterTableType_AT_DetachPartitionFinalize {
			return cmd
		}
	}
	return nil
}

// detach is the parting of one partition from its table.
type detach struct {
	*Runner
	parent, partition *catalog.Relation
}

// detachIn returns nil unless a statement is either of the two, and the catalog has its tables.
func (d *Runner) detachIn(r *state.Request) *detach {
	tree, _ := r.Tree() // it has been parsed before
	cmd := detachOf(tree)
	if cmd == nil {
		return nil
	}
	find := func(n *pg.RangeVar) *catalog.Relation {
		return d.Tx.View.Catalog.Lookup(r.Path, n.Schemaname, n.Relname)
	}
	t := &detach{d, find(tree.GetAlterTableStmt().Relation), find(cmd.Def.GetPartitionCmd().Name)}
	if t.parent == nil || t.partition == nil {
		return nil
	}
	return t
}

// query returns one of the two statements, which ends in the given word.
func (t *detach) query(word string) wire.Query {
	return wire.Query{SQL: `ALTER TABLE ` + t.parent.Qualified + ` DETACH PARTITION ` + t.partition.Qualified + ` ` + word, Once: true}
}

// stage, like what else takes a context here, goes on after the client has cancelled its statement.
func (t *detach) stage(ctx context.Context, at *store.Store) (stage int, err error) {
	err = at.Last().Pool.QueryRow(ctx, stageSQL, t.parent.Qualified, t.partition.Qualified).Scan(&stage)
	return stage, err
}

func (t *detach) makePending(ctx context.Context, at *store.Store) error {
	return t.runUntilItWaits(ctx, at, t.parent.Qualified, t.query("CONCURRENTLY"), isPendingSQL, t.partition.Qualified)
}

// keepInGroup gives a detached partition a place of its own in its table's group.
func keepInGroup(ctx context.Context, at *store.Store) error {
	_, err := at.Last().Pool.Exec(ctx, `SELECT cleave.reconcile()`)
	return err
}

func (d *Runner) detachConcurrently(r *state.Request) (string, error) {
	t, first := d.detachIn(r), d.Stores.First()
	stage, err := partitionDetached, error(nil)
	if t != nil {
		stage, err = t.stage(d.Tx.Context(), first)
	}
	if err != nil {
		return "", err
	} else if stage != partitionAttached {
		return d.runOnEach([]*store.Store{first}, r) // which has PostgreSQL's answer
	}
	step, err := indexstep.Begin(d.Tx.Context(), first, first, t.parent.Root.Qualified, "") // which holds off seeding
	if err != nil {
		return "", err
	}
	defer func() { _ = step.End(d.Life); step.Close(d.Life) }()
	stores, err := d.seededStores()
	if err != nil {
		return "", err
	}
	for _, at := range slices.Backward(stores) {
		if err := t.completeIn(at, r); err != nil {
			t.showPending(stores)
			return "", err
		}
	}
	if _, err := first.Last().Pool.Exec(d.Life, `UPDATE cleave.catalog SET version = version + 1`); err != nil {
		return "", err
	}
	d.Tx.AnnounceSchema()
	return "ALTER TABLE", nil
}

func (t *detach) completeIn(at *store.Store, r *state.Request) error {
	stage, err := t.stage(t.Life, at)
	if err == nil && stage == partitionPending {
		r = &state.Request{Simple: true, Alone: true}
		err = t.Rewrite(r, t.query("FINALIZE"))
	}
	if err == nil && stage != partitionDetached {
		_, err = t.runOnEach([]*store.Store{at}, r)
	}
	if err == nil {
		err = keepInGroup(t.Life, at)
	}
	if err != nil && t.Tx.Outcome == txn.Committed {
		t.Tx.Outcome = txn.Unknown // the first store has yet to follow
	}
	return err
}

// showPending follows a failure. If any store has begun, the first store's catalog must ask for a FINALIZE.
func (t *detach) showPending(stores []*store.Store) {
	ctx, cancel := context.WithTimeout(t.Life, store.HoldLimit)
	defer cancel()
	begun := func(at *store.Store) bool {
		stage, err := t.stage(ctx, at)
		return err == nil && stage != partitionAttached
	}
	if begun(stores[0]) || !slices.ContainsFunc(stores[1:], begun) {
		return
	}
	if err := t.makePending(ctx, stores[0]); err != nil {
		slog.Warn("a partition is detached in some stores only; detach it concurrently again", "partition", t.partition, "error", err)
	}
}

// readyToFinalize comes before DDL. If that is a FINALIZE, it makes the partition pending in each store that has not
// begun, and notes those that have completed.
func (d *Runner) readyToFinalize(r *state.Request) error {
	t := d.detachIn(r)
	if d.finalized = nil; t == nil {
		return nil
	}
	stores, err := d.readyStores()
	ctx, cancel := context.WithTimeout(d.Life, store.HoldLimit)
	defer cancel()
	for _, at := range stores {
		stage, failure := t.stage(ctx, at)
		switch err = cmp.Or(err, failure); {
		case err != nil, at.Index == 0 && stage != partitionPending:
			return err
		case stage == partitionAttached:
			err = t.makePending(ctx, at)
		case stage == partitionDetached:
			d.finalized, err = append(d.finalized, at), keepInGroup(ctx, at)
		}
	}
	return err
}
