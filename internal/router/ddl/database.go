package ddl

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// A client's DDL names the first store's databases. Another store's may have any name, and its server's other databases
// are none of the client's business.

// objectKind returns the kind of object that a statement is about, if its form serves several kinds.
func objectKind(tree *pg.Node) pg.ObjectType {
	return max(tree.GetDropStmt().GetRemoveType(), tree.GetCommentStmt().GetObjtype(), tree.GetSecLabelStmt().GetObjtype(),
		tree.GetRenameStmt().GetRenameType(), tree.GetAlterOwnerStmt().GetObjectType(), tree.GetGrantStmt().GetObjtype())
}

// databaseNames returns the places where a statement names databases.
func databaseNames(tree *pg.Node) (names []*string) {
	switch n := analyze.Unwrap(tree).(type) {
	case *pg.CreatedbStmt:
		names = append(names, &n.Dbname)
	case *pg.DropdbStmt:
		names = append(names, &n.Dbname)
	case *pg.AlterDatabaseStmt:
		names = append(names, &n.Dbname)
	case *pg.AlterDatabaseSetStmt:
		names = append(names, &n.Dbname)
	case *pg.AlterDatabaseRefreshCollStmt:
		names = append(names, &n.Dbname)
	case *pg.AlterRoleSetStmt:
		if n.Database != "" {
			names = append(names, &n.Database)
		}
	}
	if objectKind(tree) != pg.ObjectType_OBJECT_DATABASE {
		return names
	}
	return objectNames(tree)
}

// objectNames returns the places where a statement of such a form names objects that are in no schema.
func objectNames(tree *pg.Node) (names []*string) {
	if n := tree.GetRenameStmt(); n != nil {
		return []*string{&n.Subname}
	}
	for _, object := range append(tree.GetGrantStmt().GetObjects(), tree.GetCommentStmt().GetObject(), tree.GetSecLabelStmt().GetObject(), tree.GetAlterOwnerStmt().GetObject()) {
		if name := object.GetString_(); name != nil {
			names = append(names, &name.Sval)
		}
	}
	return names
}

// ofOtherDatabases says whether a statement concerns only databases that the routers do not serve.
func (d *Runner) ofOtherDatabases(tree *pg.Node) bool {
	names := databaseNames(tree)
	return len(names) > 0 && !slices.ContainsFunc(names, func(name *string) bool { return *name == d.Stores.First().Database() })
}

// forDatabaseOf returns a broadcast's query for another store than the first.
func (d *Runner) forDatabaseOf(at *store.Store, r *state.Request, q wire.Query) (wire.Query, error) {
	foreign := func(name *string) bool { return *name != at.Database() || *name != d.Stores.First().Database() }
	if slices.ContainsFunc(r.Hidden, func(tree *pg.Node) bool { return slices.ContainsFunc(databaseNames(tree), foreign) }) {
		e := unsupported.FailsElsewhere.Errorf("a function's DDL names a database that store %s does not have by that name", at.Name)
		e.Hint = "Send it as a statement of its own."
		return q, e
	}
	tree, err := r.Tree()
	names := databaseNames(tree)
	if err != nil || !slices.ContainsFunc(names, foreign) {
		return q, err
	}
	for _, name := range names { // a list has ours among others, and to name ours twice does no harm
		*name = at.Database()
	}
	q.SQL, err = analyze.Print(tree)
	return q, err
}

// refuseBadOption keeps a default for one of cleave's settings from shutting its roles out. PostgreSQL would take any text.
func refuseBadOption(tree *pg.Node) error {
	set := cmp.Or(tree.GetAlterRoleSetStmt().GetSetstmt(), tree.GetAlterDatabaseSetStmt().GetSetstmt())
	if !analyze.IsOption(set.GetName()) || set.Args == nil {
		return nil
	}
	value := set.Args[0].GetAConst()
	text := value.GetSval().GetSval()
	if value.GetIval() != nil {
		text = strconv.Itoa(int(value.GetIval().Ival))
	}
	if pgtype.NewMap().Scan(pgtype.BoolOID, pgtype.TextFormatCode, []byte(text), new(bool)) != nil {
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "parameter %q requires a Boolean value", set.Name)
	}
	return nil
}
