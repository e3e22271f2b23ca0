package foreignkey

import (
	"context"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// What DDL means for the deferred checks of its transaction.

// requireNonePending refuses a command on tables whose writes have a deferred check waiting, as PostgreSQL does.
func (e *Enforcer) requireNonePending(command string, tables ...*catalog.Relation) error {
	for _, c := range e.deferred {
		key := e.key(c.id)
		for _, table := range tables {
			if written := c.waitsIn(key, table); written != nil {
				return sqlstate.Errorf(sqlstate.ObjectInUse, "cannot %s %q because it has pending trigger events", command, written.Name)
			}
		}
	}
	return nil
}

// waitsIn returns the table, or the partition of it, that the check is for.
func (c *check) waitsIn(key *catalog.ForeignKey, table *catalog.Relation) *catalog.Relation {
	if key == nil || table == nil {
		return nil
	}
	if slices.Contains(c.partitions, tokenOf([]string{table.Schema, table.Name})) {
		return table
	}
	for _, partition := range table.Children {
		if written := c.waitsIn(key, partition); written != nil && partition.Root == table.Root {
			return written
		}
	}
	if c.relation == "" && table.OID == key.Child.OID || c.relation != "" && table.OID == key.Parent.OID {
		return table
	}
	return nil
}

// RequireNonePendingFor is requireNonePending for the tables that DDL names, or that TRUNCATE names or writes.
func (e *Enforcer) RequireNonePendingFor(tree *pg.Node, path []string, writes ...*catalog.Relation) error {
	table := func(n *pg.RangeVar) *catalog.Relation {
		return e.tx.Catalog().Lookup(path, n.GetSchemaname(), n.GetRelname())
	}
	var tables []*catalog.Relation
	switch n := analyze.Unwrap(tree).(type) {
	case *pg.IndexStmt:
		return e.requireNonePending("CREATE INDEX", table(n.Relation))
	case *pg.TruncateStmt:
		for _, name := range n.Relations {
			if named := table(name.GetRangeVar()); named != nil {
				tables = append(tables, named)
				writes = slices.DeleteFunc(slices.Clone(writes), func(root *catalog.Relation) bool { return root.OID == named.Root.OID })
			}
		}
		return e.requireNonePending("TRUNCATE", append(tables, writes...)...)
	case *pg.DropStmt:
		for i := 0; n.RemoveType == pg.ObjectType_OBJECT_TABLE && i < len(n.Objects); i++ {
			schema, name := analyze.SplitName(n.Objects[i].GetList().GetItems())
			tables = append(tables, e.tx.Catalog().Lookup(path, schema, name))
		}
		return e.requireNonePending("DROP TABLE", tables...)
	case *pg.AlterTableStmt:
		if kind := n.Cmds[0].GetAlterTableCmd().GetSubtype(); kind == pg.AlterTableType_AT_AttachPartition || kind == pg.AlterTableType_AT_DetachPartition {
			return nil // a partitioned table has no events of its own
		}
		tables = append(tables, table(n.Relation))
		for _, key := range e.tx.Catalog().ForeignKeys {
			if key.Child == tables[0] && slices.ContainsFunc(n.Cmds, func(cmd *pg.Node) bool {
				return cmd.GetAlterTableCmd().GetSubtype() == pg.AlterTableType_AT_DropConstraint && cmd.GetAlterTableCmd().GetName() == key.Name
			}) {
				tables = append(tables, key.Parent)
			}
		}
		return e.requireNonePending("ALTER TABLE", tables...)
	}
	return nil
}

// keepPending leaves to the commit the checks that a change of partitions would bring forward. A detached partition has a new
// key, which takes those of its own rows along.
func (e *Enforcer) keepPending(change *SchemaChange) {
	for _, c := range e.deferred {
		i := slices.IndexFunc(change.left, func(key *catalog.ForeignKey) bool { return key.StandInID == c.id })
		for _, k := range change.entries {
			inherits := i >= 0 && k.Added && k.ParentName == change.left[i].Parent.Name &&
				slices.EqualFunc(change.left[i].ChildColumns, k.Columns, func(c *catalog.Column, name string) bool { return c.Name == name })
			if inherits {
				e.postpone(check{id: k.ID, tokens: c.tokens, relation: c.relation})
			}
			for _, token := range c.tokens {
				if inherits || k.ID == c.id && change.attached != nil {
					change.excuse(k.ID, token)
				}
			}
		}
	}
}

// ForgetDropped follows DDL. The checks of a key that it has dropped go with that, as in PostgreSQL. A key that only loses its
// stand-in, because a table has changed groups, could not be checked any more.
func (e *Enforcer) ForgetDropped(ctx context.Context, change *SchemaChange, first wire.Execer) error {
	if change.list == "" {
		return nil
	}
	checks, dropped := e.deferred, map[int]bool{}
	e.deferred, e.waiting = nil, 0
	for _, c := range checks {
		if slices.ContainsFunc(change.entries, func(k entry) bool { return k.ID == c.id }) {
			e.postpone(c)
		} else if !dropped[c.id] {
			if err := requireDropped(ctx, e.key(c.id), first); err != nil {
				return err
			}
			dropped[c.id] = true
		}
	}
	return nil
}

func requireDropped(ctx context.Context, key *catalog.ForeignKey, first wire.Execer) error {
	if key == nil {
		return errKeyChanged()
	}
	results, err := first.Exec(ctx, wire.Text(`SELECT FROM pg_catalog.pg_constraint WHERE oid OPERATOR(pg_catalog.=) $1`, strconv.FormatUint(uint64(key.OID), 10)))
	if err != nil || len(results[0].Rows) == 0 {
		return err
	}
	return refusal(unsupported.KeyPending, "Run SET CONSTRAINTS ALL IMMEDIATE first, or change the schema before the rows.",
		"%s or %s would change groups while foreign key %q has deferred checks", key.Child, key.Parent, key.Name)
}
