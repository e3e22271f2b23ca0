package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
)

// A backup keeps DDL out for as long as it runs. But applications send DROP ... IF EXISTS and CREATE TABLE IF NOT EXISTS in their
// ordinary work, and those mostly change nothing. The first store then answers alone, and refuses if it would change something after all.

// Unlike to_regclass, this needs no privilege on the schema, and so leaves that error to the statement.
const isVoidSQL = `SELECT CASE WHEN pg_catalog.pg_try_advisory_xact_lock_shared(` + ddlLock + `) THEN false ELSE $1 OPERATOR(pg_catalog.=) EXISTS (
	SELECT FROM ROWS FROM (pg_catalog.unnest($2::pg_catalog.name[]), pg_catalog.unnest($3::pg_catalog.name[])) named (schema, name), pg_catalog.pg_class c, pg_catalog.pg_namespace n
	WHERE (relname, relnamespace) OPERATOR(pg_catalog.=) (name, n.oid) AND CASE
		WHEN schema OPERATOR(pg_catalog.<>) '' THEN nspname OPERATOR(pg_catalog.=) schema
		WHEN $1 THEN nspname OPERATOR(pg_catalog.=) current_schema
		ELSE pg_catalog.pg_table_is_visible(c.oid) END) END`

// isVoid says whether DDL is being kept out, and the statement would change nothing. At any other time it goes to every store,
// since one may have what the first lacks.
func (d *Runner) isVoid(tree *pg.Node) (bool, error) {
	var schemas, names []string
	mustExist := "false"
	relations := []pg.ObjectType{pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_MATVIEW, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_SEQUENCE}
	if drop := tree.GetDropStmt(); drop.GetMissingOk() && slices.Contains(relations, drop.RemoveType) {
		for _, object := range drop.Objects {
			schema, name := analyze.SplitName(object.GetList().GetItems())
			schemas, names = append(schemas, schema), append(names, name)
		}
	} else if create := tree.GetCreateStmt(); create.GetIfNotExists() {
		schemas, names, mustExist = []string{create.Relation.Schemaname}, []string{create.Relation.Relname}, "true"
	}
	if names == nil || d.unwatched() {
		return false, nil
	}
	results, err := d.Tx.Exec(d.Tx.Participant(d.Stores.First()), wire.Text(isVoidSQL, mustExist, literal.Array(schemas), literal.Array(names)))
	return err == nil && state.IsTrue(results[0].Rows[0][0]), err
}
