package deferral

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// This file has a schema change wait for the transactions that have deferred writes, as it would for their locks.

// enterDoor waits until the transaction may defer. One that others may be waiting for does not wait.
func (d *Deferral) enterDoor() error {
	if d.inside != nil {
		return nil
	}
	if err := d.hot.door.Await(d.Tx.Context(), d.Tx.IsLate() || d.Tx.Entered() > 0); err != nil {
		return err
	}
	d.inside = d.hot.pause.Enter()
	return nil
}

func (d *Deferral) leaveDoor() {
	d.leaveBacklog()
	if d.inside != nil {
		d.hot.door.Leave()
		d.inside()
		d.inside = nil
	}
}

// announce tells every router of a table in which the transaction has deferred a write.
func (d *Deferral) announce(table string) {
	if !slices.Contains(d.announced, table) {
		d.announced = append(d.announced, table)
		d.hot.heat.Defer(table)
	}
}

// PauseDeferring waits for the deferred writes of a table that a schema change is about to alter. Further ones wait from then on.
func (d *Deferral) PauseDeferring(r *state.Request) {
	if r.Kind != analyze.DDL || d.resume != nil ||
		!slices.ContainsFunc(d.altered(r), func(rel *catalog.Relation) bool {
			return rel.Root != nil && d.hot.heat.HasDeferredWrites(rel.Root.Qualified)
		}) {
		return
	}
	d.leaveDoor() // or it would wait for itself
	ctx, cancel := d.withinLockTimeout()
	defer cancel()
	d.resume = d.hot.pause.Begin(ctx)
}

// altered returns the tables whose definitions a schema change may change.
func (d *Deferral) altered(r *state.Request) []*catalog.Relation {
	alters := func(cmd *pg.Node) bool {
		return cmd.GetAlterTableCmd().GetSubtype() != pg.AlterTableType_AT_ValidateConstraint
	}
	switch tree, _ := r.Tree(); {
	case slices.ContainsFunc(tree.GetAlterTableStmt().GetCmds(), alters), tree.GetRenameStmt() != nil, tree.GetCreateTrigStmt() != nil:
		return r.Writes
	case tree.GetAlterSeqStmt() != nil:
		draws := func(c *catalog.Column) bool {
			return c.Default != nil && slices.ContainsFunc(c.Default.Sequences, func(s *catalog.Relation) bool { return slices.Contains(r.Writes, s) })
		}
		return append(d.tablesWith(draws), r.Writes...)
	case tree.GetAlterEnumStmt() != nil:
		return d.tablesWith(func(c *catalog.Column) bool { return c.Category == "E" })
	}
	return nil
}

func (d *Deferral) tablesWith(column func(*catalog.Column) bool) []*catalog.Relation {
	return slices.DeleteFunc(slices.Clone(d.Tx.View.Catalog.Relations), func(rel *catalog.Relation) bool { return !slices.ContainsFunc(rel.Columns, column) })
}

// ProlongPause returns the end of the transaction's pause, which is to last until all routers know of its schema change.
func (d *Deferral) ProlongPause() (resume func()) {
	if resume, d.resume = d.resume, nil; resume == nil {
		return func() {}
	}
	return resume
}

// awaitPause comes before a rehearsal. It returns false if the statement is no longer one to rehearse.
func (d *Deferral) awaitPause(r *state.Request) (bool, error) {
	if d.inside != nil || !d.hot.pause.On() || d.blocksHolders() {
		return true, nil
	}
	ctx, cancel := d.withinLockTimeout()
	defer cancel()
	d.hot.pause.Await(ctx, d.holdsLocks())
	if err := d.Tx.Interruption(); err != nil || d.Tracker.Latest().Catalog == d.Tx.View.Catalog {
		return err == nil, err
	}
	var err error
	if r.Statement, err = d.AnalyzeAgain(r.Statement); err != nil {
		return false, err
	}
	d.use = hotUse{}
	// Its client may have been told of other columns than a star now stands for, which the store can tell.
	return d.studyHotUse(r) && (!d.use.Returns || !strings.Contains(r.Shape, "*")), nil
}

func (d *Deferral) withinLockTimeout() (context.Context, context.CancelFunc) {
	if limit := d.Env.Timeouts.Lock; limit > 0 {
		return context.WithTimeout(d.Tx.Context(), limit)
	}
	return context.WithCancel(d.Tx.Context())
}
