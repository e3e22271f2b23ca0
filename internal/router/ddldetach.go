package router

import (
	"cmp"
	"context"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A concurrent detach marks the partition as pending, waits, and then does what FINALIZE does. The router marks it in every
// store, the first store first, and broadcasts the FINALIZE. Whatever interrupts that, the client's own FINALIZE completes it.

const isPendingSQL = `SELECT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = to_regclass($1) AND inhdetachpending)`

// detachOf returns the command of DETACH PARTITION ... CONCURRENTLY or FINALIZE, and otherwise nil.
func detachOf(tree *pg.Node) *pg.AlterTableCmd {
	for _, n := range tree.GetAlterTableStmt().GetCmds() {
		if cmd := n.GetAlterTableCmd(); cmd.GetDef().GetPartitionCmd().GetConcurrent() || cmd.GetSubtype() == pg.AlterTableType_AT_DetachPartitionFinalize {
			return cmd
		}
	}
	return nil
}

// asDetach returns the text of one of the two statements, which ends in the given word.
func asDetach(parent, partition *catalog.Relation, word string) wire.Query {
	return wire.Query{SQL: `ALTER TABLE ` + parent.Qualified + ` DETACH PARTITION ` + partition.Qualified + ` ` + word, Once: true}
}

func (d *ddl) detachConcurrently(stores []*store.Store, r *request, tree *pg.Node) (string, error) {
	parent, partition := d.detached(r, tree)
	if parent == nil || partition == nil {
		return d.runOnEach(stores[:1], r) // which has PostgreSQL's answer
	}
	ctx := d.tx.Context()
	if limit := d.env.timeouts.lock; limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, limit+time.Second, errLockTimeout)
		defer cancel()
	}
	if err := d.runUntilItWaits(ctx, stores[0], parent.Qualified, asDetach(parent, partition, "CONCURRENTLY"), isPendingSQL, partition.Qualified); err != nil {
		return "", cmp.Or(context.Cause(ctx), err)
	}
	finalize := &request{simple: r.simple, portal: r.portal}
	if err := d.rewrite(finalize, asDetach(parent, partition, "FINALIZE")); err != nil {
		return "", err
	}
	return d.changeSchema(finalize)
}

func (d *ddl) detached(r *request, tree *pg.Node) (parent, partition *catalog.Relation) {
	find := func(n *pg.RangeVar) *catalog.Relation {
		return d.tx.View.Catalog.Lookup(r.Path, n.Schemaname, n.Relname)
	}
	return find(tree.GetAlterTableStmt().Relation), find(detachOf(tree).Def.GetPartitionCmd().Name)
}

// readyToFinalize comes before DDL. If that is a FINALIZE, it makes the partition pending wherever the first store is ahead.
func (d *ddl) readyToFinalize(r *request) error {
	tree, err := r.Tree()
	if err != nil || detachOf(tree) == nil {
		return err
	}
	parent, partition := d.detached(r, tree)
	stores, err := d.readyStores()
	if err != nil || parent == nil || partition == nil {
		return err
	}
	begin := asDetach(parent, partition, "CONCURRENTLY")
	ctx, cancel := context.WithTimeout(d.life, store.HoldLimit) // a cancel must not leave the stores apart
	defer cancel()
	for _, at := range stores {
		var pending bool
		if err := at.Last().Pool.QueryRow(ctx, isPendingSQL, partition.Qualified).Scan(&pending); err != nil || !pending && at.Index == 0 {
			return err
		}
		if !pending {
			if err := d.runUntilItWaits(ctx, at, parent.Qualified, begin, isPendingSQL, partition.Qualified); err != nil {
				return err
			}
		}
	}
	return nil
}
