// Package overlay rewrites a statement that asks one store what only the others, or the router, know: the sizes and
// statistics of their tables, their processes, and a session's prepared statements and start-up options.
package overlay

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// PIDBits is how far a store's index is shifted to tell its process ids from the first store's, which all lie below.
const PIDBits = 22

// Sources gives what a statement's own store lacks. Each query returns one value of type jsonb.
type Sources interface {
	// Owners runs a query in each other store that owns tables, or if table is not nil, in its owner if that is another.
	// The query's $1 is a JSON array of the names of the tables there.
	Owners(sql string, table *catalog.Relation) ([]string, error)
	// Running runs a query in each other store that is up. Its $1 is the store's index.
	Running(sql string) ([]string, error)
	// Home runs a query about a system relation, whose name is $1, in the statement's store.
	Home(sql, relation string) (string, error)
	// Lacks says whether an expression is known to give the id of no process in any other store, and of no session.
	Lacks(process *pg.Node) (bool, error)
	// Prepared returns the session's rows of pg_prepared_statements, as a JSON array.
	Prepared() string
	// Startup returns the setting and source that pg_settings would have shown as the session began, as a JSON object by name.
	// It may leave out those that the session has never set.
	Startup() (string, error)
	// Value returns an expression of type jsonb that brings JSON into the statement.
	Value(json string) string
}

type rewriter struct {
	Sources
	catalog    *catalog.Catalog
	path       []string
	mentions   map[string]bool // the columns that the statement names; a star has no name
	replaced   []string        // relations
	classNodes []*pg.Node      // that stand for pg_class
	changed    bool
	err        error
}

// Rewrite changes a statement's tree, and reports whether it had to.
func Rewrite(tree *pg.Node, path []string, cat *catalog.Catalog, from Sources) (bool, error) {
	w := &rewriter{Sources: from, catalog: cat, path: path, mentions: map[string]bool{"": analyze.ReadsClassRows(tree)}}
	columns := analyze.Find[*pg.ColumnRef](tree)
	for _, ref := range columns {
		_, name := analyze.SplitName(ref.Fields)
		w.mentions[name] = true
	}
	analyze.NameResults(tree, func(n *pg.Node) string {
		if name := builtin(n); name == "pg_database_size" || name == "pg_tablespace_size" || signals(name) || analyze.IsRelationFact(name) {
			return name
		}
		return ""
	})
	// Inner nodes come later, and go first, so that an argument is rewritten before it is copied.
	for _, n := range slices.Backward(analyze.Find[*pg.Node](tree)) {
		if w.err == nil && n.GetRangeVar() != nil {
			w.relation(n)
		} else if w.err == nil {
			w.call(n)
		}
	}
	for _, ref := range analyze.Find[*pg.ColumnRef](tree) { // a subquery's name has no schema
		if len(ref.Fields) == 3 && slices.Contains(w.replaced, ref.Fields[1].GetString_().GetSval()) {
			ref.Fields = ref.Fields[1:]
		}
	}
	for _, query := range analyze.Find[*pg.SelectStmt](tree) {
		w.regroup(query)
	}
	return w.changed, w.err
}

func builtin(n *pg.Node) string {
	schema, name := analyze.SplitName(n.GetFuncCall().GetFuncname())
	if schema != "" && schema != "pg_catalog" || len(n.GetFuncCall().GetArgs()) == 0 {
		return ""
	}
	return name
}

func signals(function string) bool {
	return function == "pg_cancel_backend" || function == "pg_terminate_backend"
}

func (w *rewriter) call(n *pg.Node) {
	switch name, call := builtin(n), n.GetFuncCall(); {
	case signals(name):
		if lacks, err := w.Lacks(call.Args[0]); !w.ok(err) || lacks { // the built-in function then gives its own warning
			return
		}
		terminate, _ := analyze.ParseExpression(fmt.Sprint(name == "pg_terminate_backend"))
		call.Funcname = []*pg.Node{pg.MakeStrNode("cleave"), pg.MakeStrNode("signal")}
		call.Args, w.changed = append([]*pg.Node{terminate}, call.Args...), true
	case name == "pg_database_size":
		sizes := w.gather(w.Owners(`SELECT pg_catalog.jsonb_build_array(pg_catalog.sum(pg_catalog.pg_table_size(r)))
			FROM cleave.relations_of($1) r JOIN pg_catalog.pg_class ON oid = r WHERE relkind <> 't'`, nil))
		w.replace(n, sizes, `(SELECT %[1]s + coalesce(pg_catalog.sum(size::int8), 0)::int8
			FROM pg_catalog.jsonb_array_elements_text(%[3]s) size, pg_catalog.pg_database d_
			WHERE d_.datname = pg_catalog.current_database() AND (%[2]s)::text IN (d_.datname::text, d_.oid::text))`)
	case name == "pg_tablespace_size": // which the stores know by one name
		sizes := w.gather(w.Owners(`SELECT coalesce(pg_catalog.jsonb_agg(pg_catalog.jsonb_build_array(spcname, pg_catalog.pg_table_size(r))), '[]')
			FROM cleave.relations_of($1) r JOIN pg_catalog.pg_class c ON c.oid = r, pg_catalog.pg_database d, pg_catalog.pg_tablespace t
			WHERE relkind <> 't' AND datname = pg_catalog.current_database() AND t.oid = coalesce(nullif(reltablespace, 0), dattablespace)`, nil))
		w.replace(n, sizes, `(%[1]s + (SELECT coalesce(pg_catalog.sum((size_ ->> 1)::int8), 0)::int8
			FROM pg_catalog.jsonb_array_elements(%[3]s) size_, (SELECT oid, spcname FROM pg_catalog.pg_tablespace) t_ (id_, name_)
			WHERE name_ = size_ ->> 0 AND (%[2]s)::text IN (name_::text, id_::text)))`)
	case analyze.IsRelationFact(name):
		w.relationFact(n, name)
	}
}

func (w *rewriter) relationFact(n *pg.Node, function string) {
	args, argument, result := n.GetFuncCall().Args, "oid", "int8"
	if strings.HasSuffix(function, "_size") {
		argument = "regclass"
	}
	if strings.HasSuffix(function, "_time") || strings.HasSuffix(function, "lastscan") {
		result = "timestamptz"
	}
	fork := ""
	if len(args) > 1 {
		fork = ", " + w.print(args[1])
	}
	var table *catalog.Relation
	if name := args[0].GetAConst().GetSval(); name != nil {
		parts := append([]string{"", ""}, catalog.SplitName(name.Sval)...)
		table = w.catalog.Lookup(w.path, parts[len(parts)-2], parts[len(parts)-1])
	}
	facts := w.gather(w.Owners(fmt.Sprintf(`SELECT pg_catalog.jsonb_object_agg(cleave.relation_key(r), pg_catalog.%s(r%s))
		FROM cleave.relations_of($1) r`, function, fork), table))
	w.replace(n, facts, `coalesce((%[3]s ->> cleave.relation_key((%[2]s)::`+argument+`))::`+result+`, %[1]s)`)
}

// replace puts an expression in place of a call. Its format takes the call, its first argument, and the facts.
func (w *rewriter) replace(n *pg.Node, facts, format string) {
	if facts == "" {
		return
	}
	sql := fmt.Sprintf(format, w.print(n), w.print(n.GetFuncCall().Args[0]), facts)
	if expression, err := analyze.ParseExpression(sql); w.ok(err) {
		n.Node, w.changed = expression.GetNode(), true
	}
}

// gather joins the stores' answers into one expression of type jsonb, which is "" if there are none.
func (w *rewriter) gather(answers []string, err error) string {
	if !w.ok(err) || len(answers) == 0 {
		return ""
	}
	for i, answer := range answers {
		answers[i] = w.Value(answer)
	}
	return "(" + strings.Join(answers, " || ") + ")"
}

func (w *rewriter) print(n *pg.Node) string {
	sql, err := analyze.PrintExpression(n)
	w.ok(err)
	return sql
}

func (w *rewriter) ok(err error) bool {
	if w.err == nil {
		w.err = err
	}
	return w.err == nil
}
