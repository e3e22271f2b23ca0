package analyze

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// ddl adds the relations that a schema change or maintenance command names, and the reads of a query that it runs.
func (a *analysis) ddl(s scope, tree *pg.Node) {
	p := a.plan
	p.MayWrite = true
	switch {
	case s.own:
		defer a.ownDDL(s, tree)
	case createsTemp(tree):
		p.SessionState = true
	default:
		p.HiddenDDL, p.SessionState, p.Hidden = true, true, append(p.Hidden, tree)
		p.Opaque = p.Opaque || !slices.Equal(s.path, p.Path) // its names mean something else to the caller
	}
	p.Temp = p.Temp || createsTemp(tree)
	p.LargeObjects = p.LargeObjects || ofLargeObject(tree)
	a.timeInDDL(s, tree)
	a.numbersInDDL(tree)

	switch n := Unwrap(tree).(type) {
	case *pg.SelectStmt:
		a.query(s, tree)
	case *pg.CreateTableAsStmt:
		a.statement(s, n.Query)
	}
}

func ofLargeObject(tree *pg.Node) bool {
	kinds := []pg.ObjectType{tree.GetGrantStmt().GetObjtype(), tree.GetCommentStmt().GetObjtype(), tree.GetAlterOwnerStmt().GetObjectType()}
	return slices.Contains(kinds, pg.ObjectType_OBJECT_LARGEOBJECT)
}

// IsMaintenance says whether a statement is of the kind Maintenance.
func IsMaintenance(tree *pg.Node) bool { return kindOf(tree) == Maintenance }

// Created returns the name of the relation that a statement creates, or nil.
func Created(tree *pg.Node) *pg.RangeVar {
	switch n := Unwrap(tree).(type) {
	case *pg.CreateStmt:
		return n.Relation
	case *pg.CreateSeqStmt:
		return n.Sequence
	case *pg.ViewStmt:
		return n.View
	case *pg.CompositeTypeStmt:
		return n.Typevar
	case *pg.CreateForeignTableStmt:
		return n.BaseStmt.Relation
	case *pg.CreateTableAsStmt:
		return n.Into.Rel
	case *pg.SelectStmt:
		return intoOf(n).GetRel()
	}
	return nil
}

// AsCreateTableAs takes the tree of CREATE TABLE AS, CREATE MATERIALIZED VIEW or SELECT INTO, and may change it.
func AsCreateTableAs(tree *pg.Node) *pg.CreateTableAsStmt {
	query := tree.GetSelectStmt()
	if query == nil {
		return tree.GetCreateTableAsStmt()
	}
	for query.Larg != nil {
		query = query.Larg
	}
	create := &pg.CreateTableAsStmt{Query: tree, Into: query.IntoClause, Objtype: pg.ObjectType_OBJECT_TABLE}
	query.IntoClause = nil
	return create
}

func createsTemp(tree *pg.Node) bool {
	schema, _ := SplitName(tree.GetCreateFunctionStmt().GetFuncname())
	r := Created(tree)
	return r.GetRelpersistence() == "t" || r.GetSchemaname() == "pg_temp" || schema == "pg_temp"
}

// ownDDL lists the relations that the client's statement names.
func (a *analysis) ownDDL(s scope, tree *pg.Node) {
	if tree.GetSelectStmt() != nil || tree.GetCreateTableAsStmt() != nil {
		return
	}
	fresh := Created(tree)
	name := func(schema, name string) {
		if r := a.lookup(s, schema, name); r != nil && !r.System {
			add(&a.plan.Writes, r)
		}
	}
	Walk(tree, func(m message) bool {
		switch n := m.(type) {
		case *pg.RangeVar:
			a.schema(n.Schemaname)
			if n != fresh || a.catalog.Lookup(s.path, n.Schemaname, n.Relname) != nil {
				name(n.Schemaname, n.Relname)
			}
		case *pg.DropStmt:
			for _, object := range n.Objects {
				a.object(n.RemoveType, object, name)
			}
		case *pg.CommentStmt:
			a.object(n.Objtype, n.Object, name)
		case *pg.GrantStmt:
			for _, object := range n.Objects {
				a.schema(object.GetString_().GetSval())
			}
		case *pg.RenameStmt:
			if n.RenameType == pg.ObjectType_OBJECT_SCHEMA {
				a.schema(n.Subname)
			}
		case *pg.AlterOwnerStmt:
			a.object(n.ObjectType, n.Object, name)
		case *pg.AlterObjectSchemaStmt:
			a.schema(n.Newschema)
		case *pg.ObjectWithArgs:
			a.qualified(n.Objname)
		case *pg.CreateFunctionStmt:
			a.qualified(n.Funcname)
		case *pg.CreateTrigStmt:
			a.qualified(n.Funcname)
		case *pg.FuncCall:
			a.qualified(n.Funcname)
		case *pg.AlterRoleSetStmt:
			return !IsOption(n.Setstmt.Name)
		case *pg.VariableSetStmt:
			a.setting(n.Name)
		}
		return true
	})
}

// object names the relation that an object of DROP or COMMENT is, or belongs to.
func (a *analysis) object(kind pg.ObjectType, object *pg.Node, name func(schema, name string)) {
	parts := object.GetList().GetItems()
	switch kind {
	case pg.ObjectType_OBJECT_SCHEMA:
		a.schema(object.GetString_().GetSval())
	case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_MATVIEW,
		pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_SEQUENCE, pg.ObjectType_OBJECT_FOREIGN_TABLE:
		name(SplitName(parts))
	case pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_TRIGGER, pg.ObjectType_OBJECT_RULE,
		pg.ObjectType_OBJECT_POLICY, pg.ObjectType_OBJECT_TABCONSTRAINT:
		if len(parts) > 1 {
			name(SplitName(parts[:len(parts)-1]))
		}
	}
}

func (a *analysis) qualified(name []*pg.Node) {
	schema, _ := SplitName(name)
	a.schema(schema)
}

// ComputesBound says whether DDL gives a partition a bound that is more than constants.
func ComputesBound(tree *pg.Node) bool {
	computed := func(n *pg.Node) bool { return uncast(n).GetAConst() == nil && n.GetColumnRef() == nil } // MINVALUE is the latter
	return slices.ContainsFunc(Find[*pg.PartitionBoundSpec](tree), func(b *pg.PartitionBoundSpec) bool {
		return slices.ContainsFunc(slices.Concat(b.Listdatums, b.Lowerdatums, b.Upperdatums), computed)
	})
}
