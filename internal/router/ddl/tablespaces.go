package ddl

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// The database's tablespaces are the first store's. Seeding makes none, since each needs a directory. So another store uses one
// if it has it by that name, and otherwise keeps the same relations in its default one.

// A mention is a place where a statement names a tablespace, and what stands there in a store that lacks it.
type mention struct {
	name    *string
	instead substitute
}

type substitute int

const (
	noClause    substitute = iota // a partitioned table may not name the default one
	defaultOne                    // so that the relation leaves any other
	noStatement                   // it is about the tablespace itself
)

func mentions(tree *pg.Node) (all []mention) {
	add := func(name *string, instead substitute) {
		if *name != "" {
			all = append(all, mention{name, instead})
		}
	}
	analyze.Walk(tree, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.CreateStmt:
			add(&n.Tablespacename, noClause)
		case *pg.IntoClause:
			add(&n.TableSpaceName, noClause)
		case *pg.IndexStmt:
			add(&n.TableSpace, noClause)
		case *pg.Constraint:
			add(&n.Indexspace, noClause)
		case *pg.AlterTableCmd:
			if n.Subtype == pg.AlterTableType_AT_SetTableSpace {
				add(&n.Name, defaultOne)
			}
		case *pg.ReindexStmt:
			for _, option := range n.Params {
				if name := option.GetDefElem().GetArg().GetString_(); name != nil && option.GetDefElem().Defname == "tablespace" {
					add(&name.Sval, defaultOne)
				}
			}
		case *pg.AlterTableMoveAllStmt:
			add(&n.OrigTablespacename, noStatement)
			add(&n.NewTablespacename, defaultOne)
		case *pg.AlterTableSpaceOptionsStmt:
			add(&n.Tablespacename, noStatement)
		case *pg.DropTableSpaceStmt:
			add(&n.Tablespacename, noStatement)
		}
		return true
	})
	if objectKind(tree) == pg.ObjectType_OBJECT_TABLESPACE {
		for _, name := range objectNames(tree) {
			add(name, noStatement)
		}
	}
	return all
}

func namesOf(named []mention) string {
	var names []string
	for _, m := range named {
		names = append(names, *m.name)
	}
	return literal.Array(names)
}

const defaultTablespaceSQL = `SELECT spcname, 0 FROM pg_catalog.pg_tablespace t, pg_catalog.pg_database
	WHERE t.oid OPERATOR(pg_catalog.=) dattablespace AND datname OPERATOR(pg_catalog.=) pg_catalog.current_database()`

// The first row has the default tablespace, and the others those of $1 that exist.
const tablespacesSQL = defaultTablespaceSQL + `
	UNION ALL SELECT spcname, 1 FROM pg_catalog.pg_tablespace WHERE spcname OPERATOR(pg_catalog.=) ANY ($1::pg_catalog.name[]) ORDER BY 2`

var tablespaceWord = regexp.MustCompile(`(?i)tablespace`)

const warning, duplicateObject = "01000", "42710"

// forTablespacesOf returns a statement for another store than the first, or "" if that has nothing to do.
func (d *Runner) forTablespacesOf(p *txn.Participant, sql string, alone bool) (string, error) {
	if p.Store.Index == 0 || !tablespaceWord.MatchString(sql) {
		return sql, nil
	}
	tree, err := analyze.Statement{SQL: sql}.Tree()
	if err != nil {
		return "", err
	}
	named := mentions(tree)
	if named == nil {
		return sql, nil
	}
	rows, err := d.lookUp(p, alone, wire.Text(tablespacesSQL, namesOf(named)))
	if err != nil {
		return "", err
	}
	has := func(name string) bool {
		return slices.ContainsFunc(rows, func(row [][]byte) bool { return string(row[0]) == name })
	}
	if named = slices.DeleteFunc(named, func(m mention) bool { return has(*m.name) }); len(named) == 0 {
		return sql, nil
	}
	if grant := tree.GetGrantStmt(); grant != nil && len(named) < len(grant.Objects) {
		grant.Objects, named = slices.DeleteFunc(grant.Objects, func(n *pg.Node) bool { return !has(n.GetString_().GetSval()) }), nil
	}
	for _, m := range named {
		switch m.instead {
		case noClause:
			*m.name = ""
		case defaultOne:
			*m.name = string(rows[0][0])
		case noStatement:
			return "", nil
		}
	}
	return analyze.Print(tree)
}

// lookUp begins no transaction for a statement that is alone.
func (d *Runner) lookUp(p *txn.Participant, alone bool, q wire.Query) (rows [][][]byte, err error) {
	if alone {
		err = d.Tx.Aside(p.Store, d.Login, d.Settings, func(conn *pool.Conn) error {
			results, err := conn.Exec(d.Tx.Context(), q)
			if err == nil {
				rows = results[0].Rows
			}
			return err
		})
		return rows, err
	}
	results, err := d.Tx.Exec(p, q)
	if err != nil {
		return nil, err
	}
	return results[0].Rows, nil
}

// requireTablespace raises the first store's error for an index's statement, which the table's owner runs before it.
func (d *Runner) requireTablespace(r *state.Request) (named bool, _ error) {
	tree, _ := r.Tree() // it has been parsed before
	for _, m := range mentions(tree) {
		rows, err := d.lookUp(d.Tx.Participant(d.Stores.First()), r.Alone, wire.Text(`SELECT pg_catalog.has_tablespace_privilege($1::pg_catalog.text, 'CREATE')
			OR EXISTS (SELECT FROM (`+defaultTablespaceSQL+`) d WHERE spcname OPERATOR(pg_catalog.=) $1)`, *m.name))
		if err == nil && !state.IsTrue(rows[0][0]) {
			err = sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied for tablespace %s", *m.name)
		}
		if named = true; err != nil {
			return true, err
		}
	}
	return named, nil
}

// createTablespace makes one in every store, or in none. A later store may keep one that it has by that name.
func (d *Runner) createTablespace(stores []*store.Store, r *state.Request, name string) (string, error) {
	var made []*store.Store
	for _, at := range stores {
		_, err := d.runOn(d.Tx.Participant(at), r)
		if r.Portal.Describe = false; err == nil {
			made = append(made, at)
		} else if at.Index == 0 {
			return "", err
		} else if sqlstate.Of(err) != duplicateObject {
			if failed := d.dropTablespaceAgain(made, name); failed != nil {
				d.Tx.Outcome = txn.Unknown
				return "", txn.OutcomeUnknown(at, errors.Join(err, failed))
			}
			d.Tx.Outcome = txn.NotApplied
			return "", err
		}
		d.Tx.Outcome = txn.Committed
	}
	return "CREATE TABLESPACE", nil
}

// dropTablespaceAgain goes on after the client has cancelled its statement.
func (d *Runner) dropTablespaceAgain(stores []*store.Store, name string) error {
	for _, at := range stores {
		g, err := at.AwaitBriefly(d.Life)
		if err == nil {
			_, err = g.Pool.Exec(d.Life, `DROP TABLESPACE IF EXISTS `+pgx.Identifier{name}.Sanitize())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dropTablespace has the first store's outcome. No client sees what another store keeps.
func (d *Runner) dropTablespace(stores []*store.Store, r *state.Request) (string, error) {
	tag, err := d.runOnEach(stores[:1], r)
	for i := 1; err == nil && i < len(stores); i++ {
		if _, failed := d.runOn(d.Tx.Participant(stores[i]), r); failed != nil {
			d.Warn(warning, fmt.Sprintf("store %s keeps its own tablespace of that name: %v", stores[i].Name, failed))
		}
		d.Tx.Outcome = txn.Committed
	}
	return tag, err
}
