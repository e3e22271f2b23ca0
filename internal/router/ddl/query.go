package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// createFromQuery runs CREATE TABLE AS, SELECT INTO or CREATE MATERIALIZED VIEW in two steps: every store creates the
// relation empty, and then its owner fills it.
func (d *Runner) createFromQuery(stores []*store.Store, r *state.Request) (string, error) {
	if d.UsesTemporary(r.Plan) {
		e := unsupported.CreateAs.Errorf("a permanent relation cannot be made from a temporary one once the database is split")
		e.Hint = "Create it empty, and then insert the rows."
		return "", e
	}
	tree, err := r.Tree()
	if err != nil {
		return "", err
	}
	create := analyze.AsCreateTableAs(tree)
	exists, err := d.checkNewName(create.Into.Rel)
	if err != nil {
		return "", err
	}
	wantsRows := !create.Into.SkipData && !exists
	if wantsRows && r.SystemCatalog { // where the second step would find the new relation
		if len(r.Reads)+len(r.Writes)+len(r.Sequences) == 0 && !r.Opaque {
			return d.broadcast(stores, r, foreignkey.NoSchemaChange(d.Token()))
		} else if slices.ContainsFunc(analyze.Find[*pg.RangeVar](create.Query), listsRelations) {
			e := unsupported.CreateAs.Errorf("once the database is split, a relation cannot be made from both tables and the catalog of them")
			e.Hint = "Make a table of the catalog's rows first."
			return "", e
		}
	}
	empty, err := d.derive(r, withoutRows(create))
	if err != nil {
		return "", err
	}
	keys, err := d.planKeyChange(empty)
	if err != nil {
		return "", err
	}
	empty.Simple, empty.Portal = r.Simple, r.Portal
	tag, err := d.broadcast(stores, empty, keys)
	if err != nil || !wantsRows {
		return tag, err
	}
	rows, err := d.fillNew(r, create)
	return "SELECT " + rows, err
}

func listsRelations(name *pg.RangeVar) bool {
	return name.Schemaname == "information_schema" ||
		slices.Contains([]string{"pg_class", "pg_tables", "pg_matviews", "pg_attribute", "pg_type", "pg_depend", "pg_index", "pg_rewrite"}, name.Relname)
}

// withoutRows returns a statement that makes a relation from a query as one that leaves it empty.
func withoutRows(create *pg.CreateTableAsStmt) *pg.Node {
	create.Into.SkipData = true
	return &pg.Node{Node: &pg.Node_CreateTableAsStmt{CreateTableAsStmt: create}}
}

// checkNewName says whether the relation exists already. It refuses a name that the query could take for another's.
func (d *Runner) checkNewName(rel *pg.RangeVar) (exists bool, err error) {
	results, err := d.Tx.Exec(d.Tx.Participant(d.Stores.First()), wire.Text(`SELECT
		pg_catalog.to_regclass(pg_catalog.quote_ident(coalesce(nullif($1, ''), current_schema)) || '.' || $2) IS NOT NULL,
		pg_catalog.to_regclass($2) IS NOT NULL`, rel.Schemaname, pgx.Identifier{rel.Relname}.Sanitize()))
	if err != nil {
		return false, err
	}
	exists, visible := string(results[0].Rows[0][0]) == "t", string(results[0].Rows[0][1]) == "t"
	if visible && !exists && d.couldHide(rel) {
		e := unsupported.CreateAs.Errorf("a relation made from a query cannot take the name %q from another on the search_path", rel.Relname)
		e.Hint = "Create it empty, and then insert the rows."
		return false, e
	}
	return exists, nil
}

func (d *Runner) couldHide(rel *pg.RangeVar) bool {
	return rel.Schemaname == "" || slices.Contains(d.Env.Path, rel.Schemaname)
}

// fillNew gives the new relation its rows, and returns their number.
func (d *Runner) fillNew(r *state.Request, create *pg.CreateTableAsStmt) (rows string, _ error) {
	rel := create.Into.Rel
	rel.Relpersistence = "p"
	tree := &pg.Node{Node: &pg.Node_RefreshMatViewStmt{RefreshMatViewStmt: &pg.RefreshMatViewStmt{Relation: rel}}}
	if create.Objtype != pg.ObjectType_OBJECT_MATVIEW {
		if err := d.requireInsert(rel); err != nil {
			return "", err
		}
		query := create.Query.GetSelectStmt()
		insert := &pg.InsertStmt{Relation: rel, SelectStmt: create.Query, WithClause: query.WithClause, Override: pg.OverridingKind_OVERRIDING_NOT_SET}
		query.WithClause, tree.Node = nil, &pg.Node_InsertStmt{InsertStmt: insert} // a WITH that writes must be at the top
	}
	filling, err := d.derive(r, tree)
	if err != nil {
		return "", err
	}
	tag, err := d.runDerived(filling)
	if rows, inserted := strings.CutPrefix(tag, "INSERT 0 "); inserted || err != nil {
		return rows, err
	}
	results, err := d.Tx.Exec(filling.RanAt, wire.Query{SQL: `SELECT pg_catalog.count(*) FROM ` + state.QuotedName(rel), Once: true})
	if err != nil {
		return "", err
	}
	return string(results[0].Rows[0][0]), nil
}

// requireInsert is for a role whose default privileges deny it INSERT on its own new table. PostgreSQL fills that all the same.
func (d *Runner) requireInsert(rel *pg.RangeVar) error {
	results, err := d.Tx.Exec(d.Tx.Participant(d.Stores.First()), wire.Text(`SELECT pg_catalog.has_table_privilege($1, 'INSERT')`, state.QuotedName(rel)))
	if err != nil || state.IsTrue(results[0].Rows[0][0]) {
		return err
	}
	e := unsupported.CreateAs.Errorf("once the database is split, a table made from a query needs INSERT, which its owner's default privileges deny")
	e.Hint = "Create it empty, grant INSERT, insert the rows, and revoke that."
	return e
}

// derive returns a request for another statement, with the parameters of r.
func (d *Runner) derive(r *state.Request, tree *pg.Node) (*state.Request, error) {
	q, derived := r.Query, &state.Request{Simple: true}
	var err error
	if q.SQL, err = analyze.Print(tree); err != nil {
		return nil, err
	}
	r.Rewritten, q.Once = true, true
	return derived, d.Rewrite(derived, q)
}
