package join

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// PostgreSQL reads a view's tables with the privileges and row security of the view's owner. Where the caller's would
// not do, the view is sealed, so that the caller gets its rows and nothing else of those tables:
//
//   - Each table's cursor is opened as the owner, by cleave.read_as, and read as the caller. So current_user in a
//     policy is the caller, as under a view. Planning runs code too, so only plain comparisons narrow it from outside.
//   - The view's query is evaluated by itself, under a search_path that the caller cannot change. Its result is a scan
//     like any other, and all that the client's statement is given.
//   - The caller's code may run while such a cursor is open. So the cursor answers only when the router has set its
//     turn, and it returns a proof that no other cursor of that name could.

const (
	turnSetting = "cleave.join_turn"
	pathSetting = "cleave.join_path"
)

// sealView makes the scan that stands for a view's result. Until the function that it returns is called, new scans are
// within it.
func (c *compiler) sealView(node *pg.Node, view *catalog.Relation, query *pg.Node) (s *scan, done func()) {
	s = c.scanOf(node, view, Anywhere)
	s.definition, c.within = query, s
	first := len(c.scans)
	return s, func() {
		c.checkSealed(s, c.scans[first:])
		c.within = s.within
		c.add(s)
	}
}

func (c *compiler) checkSealed(view *scan, scans []*scan) {
	const hint = "Keep the view's tables in one store, or set security_invoker on it and grant them."
	if inner := invokerUnder(view.table, map[*catalog.Relation]bool{}); inner != nil {
		c.fail(refusal(unsupported.View, hint, "view %s spans stores and is read as its owner, so it cannot read security_invoker view %s", view.table, inner))
	}
	c.checkImpliedOperators(view.table, view.definition, scans, nil)
}

// checkImpliedOperators refuses a view whose query would compare a type with another operator under this search_path. PostgreSQL
// prints some forms without their operator's schema.
func (c *compiler) checkImpliedOperators(view *catalog.Relation, query *pg.Node, scans []*scan, path []string) {
	if !contains(func(n *pg.JoinExpr) bool { return n.UsingClause != nil }, query) &&
		!contains(func(n *pg.CaseExpr) bool { return n.Arg != nil }, query) &&
		!contains(func(n *pg.A_Expr) bool {
			return n.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT || n.Kind == pg.A_Expr_Kind_AEXPR_NULLIF
		}, query) {
		return
	}
	var types []string
	for _, s := range scans {
		for col := range s.used {
			if !plainType(base(col)) {
				types = append(types, base(col).Type)
			}
		}
	}
	for _, cast := range find[*pg.TypeName](query) {
		types = append(types, strings.Join(stringsOf(cast.Names), "."))
	}
	for _, f := range c.catalog.Operators("=") {
		if i := slices.IndexFunc(types, func(typ string) bool { return schemaOf(typ) == f.Schema }); i >= 0 && !slices.Contains(path, f.Schema) {
			c.fail(refusal(unsupported.ViewOperator, "Write the view's comparisons with =, or keep its tables in one store.",
				"view %s spans stores and is read as its owner or without schema %s on the search_path, so it cannot use type %s "+
					"together with USING, NULLIF, IS DISTINCT FROM or a simple CASE", view, f.Schema, types[i]))
		}
	}
}

// schemaOf returns the schema in a name as SQL has it, or "".
func schemaOf(name string) string {
	if parts := catalog.SplitName(name); len(parts) > 1 {
		return parts[0]
	}
	return ""
}

func readsAlikeQuery(view *catalog.Relation) wire.Query {
	return wire.Text(`SELECT cleave.reads_alike(cleave.relation($1, $2))`, view.Schema, view.Name)
}

// invokerUnder returns a security_invoker view that a view reads, at any depth, or nil.
func invokerUnder(view *catalog.Relation, seen map[*catalog.Relation]bool) *catalog.Relation {
	for _, r := range slices.Concat(view.Query.Reads, view.Policies.Reads) {
		if r.SecurityInvoker {
			return r
		}
		if r.Kind != catalog.MaterializedView && !seen[r] {
			seen[r] = true
			if found := invokerUnder(r, seen); found != nil {
				return found
			}
		}
	}
	return nil
}

// plainType says whether pg_catalog has the column's comparisons.
func plainType(col *catalog.Column) bool {
	return col.TypeOID < firstUserOID || col.Category == "E" && !col.Domain
}

var plainOperators = []string{"=", "<>", "<", "<=", ">", ">=", "BETWEEN"}

// mayFilter says whether a portable condition may narrow a scan by one of its columns.
func (c *compiler) mayFilter(target origin, condition *pg.Node) bool {
	if target.scan.within == c.within {
		return true
	}
	operand := func(n *pg.Node) bool { return n.GetColumnRef() != nil || c.plainValue(n, target.column.Type) }
	switch n := analyze.Unwrap(condition).(type) {
	case *pg.BoolExpr:
		return !slices.ContainsFunc(n.Args, func(arg *pg.Node) bool { return !c.mayFilter(target, arg) })
	case *pg.NullTest:
		return operand(n.Arg)
	case *pg.A_Expr:
		return plainType(target.column) && c.plainOperator(n.Name, plainOperators) && operand(n.Lexpr) && operand(n.Rexpr)
	}
	return condition.GetColumnRef() != nil && plainType(target.column)
}

// plainOperator says whether an operator between built-in types means the same under any search_path.
func (c *compiler) plainOperator(name []*pg.Node, allowed []string) bool {
	op := strings.Join(stringsOf(name), ".")
	return slices.Contains(allowed, op) &&
		!slices.ContainsFunc(c.catalog.Operators(op), func(f *catalog.Function) bool { return f.Extension == "" })
}

// plainValue says whether an expression has no columns, and names nothing but what is built in and one other type.
func (c *compiler) plainValue(expr *pg.Node, typ string) bool {
	ok := true
	analyze.Walk(expr, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.Node:
			return clockOf(n) == ""
		case *pg.A_Const:
			return false
		case *pg.ParamRef:
			its := c.paramTypes[n.Number-1]
			ok = ok && (its == typ || !strings.Contains(its, "."))
		case *pg.TypeName:
			schema, name := analyze.SplitName(n.Names)
			ok = ok && (schema == "pg_catalog" || schema == "" && isCarrier(name))
		case *pg.A_Expr:
			ok = ok && c.plainOperator(n.Name, []string{"+", "-"})
		case *pg.String, *pg.List, *pg.TypeCast, *pg.A_ArrayExpr:
		default:
			ok = false
		}
		return ok
	})
	return ok
}

// mayLink says whether an operand's keys may narrow a scan, an expression of whose column is equal to it. They include
// the keys of rows that a view hides, so they leave it only where PostgreSQL would let a condition in.
func (c *compiler) mayLink(keys operand, target origin, targetExpr *pg.Node) bool {
	for view := keys.source.scan.within; view != c.within && view != nil; view = view.within {
		if view.table.SecurityBarrier || keys.targets == nil {
			return false
		}
	}
	if target.scan.within == c.within {
		return true
	}
	from, to := keys.source.column, target.column
	return keys.expr.GetColumnRef() != nil && targetExpr.GetColumnRef() != nil && plainType(to) &&
		(from.TypeOID == to.TypeOID || max(from.TypeOID, to.TypeOID) < firstUserOID) &&
		c.plainEquals()
}

func (c *compiler) plainEquals() bool {
	return c.plainOperator([]*pg.Node{pg.MakeStrNode("=")}, plainOperators)
}

// asOwner returns the statement that opens a cursor for a query as the owner of a sealed view.
// With no cursor, it returns the query's one value.
func (c *compiler) asOwner(view *scan, cursor, sql string, slots []slot) statement {
	tree, err := parseStatement(sql)
	c.fail(err)
	var values []string
	for _, cast := range paramCasts(tree) {
		value := c.printCast(cast)
		values = append(values, c.textOf(cast))
		text := fmt.Sprintf("$1[%d]", len(values))
		if _, typ, _ := strings.Cut(value, "::"); cast.TypeName.ArrayBounds != nil {
			text = exactValue(text, typ)
		}
		cast.Arg, err = analyze.ParseExpression(text)
		c.fail(err)
	}
	sql, err = analyze.Print(tree)
	c.fail(err)
	if cursor == "" {
		sql = "SELECT cleave.value_of(" + literal.Text(sql) + ", $1)"
	}
	return c.statement(fmt.Sprintf("SELECT cleave.read_as(%s, %s, %s, %s, ARRAY[%s]::pg_catalog.text[])",
		c.param(tokenParam, "pg_catalog.text"), literal.Text(view.table.Owner), literal.Text(cursor), literal.Text(sql),
		strings.Join(values, ", ")), slots...)
}

// seal makes f the fetch of a table within a sealed view.
func (c *compiler) seal(f *fetch, s *scan, query func(list string) string, slots *[]slot) {
	turn := c.param(turnParam, "pg_catalog.text")
	proof := fmt.Sprintf("CASE WHEN %s = current_setting('%s', true) THEN %s ELSE %s::text END", turn, turnSetting,
		c.param(proofParam, "pg_catalog.text"), failSQL(sqlstate.InsufficientPrivilege, "this cursor is cleave's own", ""))
	f.cursor, f.sealed = s.cursor(), true
	sql := c.fetchSQL(s, query, proof)
	f.query = c.asOwner(s.within, f.cursor, sql, *slots)
	for _, set := range f.before {
		f.after = append(f.after, c.statement(setSQL(set.slots[0].setting(), "''")))
	}
	f.before = append(f.before, c.statement(setSQL(turnSetting, turn)))
}

// viewFetch returns the fetch of a sealed view, whose own scans have been replaced by these slots.
func (c *compiler) viewFetch(s *scan, slots []slot) *fetch {
	query, err := analyze.Print(s.definition)
	if err != nil {
		c.fail(refusal(unsupported.Syntax, hintOneStore, "view %s cannot be rewritten to span stores: %v", s.table, err))
		return &fetch{}
	}
	c.checkAtHome(query, s.store)
	var names []string
	for _, col := range s.table.Columns {
		names = append(names, col.Quoted)
	}
	selection := " FROM (" + query + ") t"
	if names != nil {
		selection += " (" + strings.Join(names, ", ") + ")"
	}
	sql := c.fetchSQL(s, func(list string) string { return "SELECT " + list + selection })
	if s.asOwner {
		return &fetch{query: c.asOwner(s, s.cursor(), sql, slots), cursor: s.cursor()}
	}
	// The functions that it calls run under the caller's path, as they do in PostgreSQL.
	return &fetch{
		query: c.statement(setSQL(pathSetting, "pg_catalog.current_setting('search_path')")), cursor: s.cursor(),
		before: []statement{
			c.statement(setSQL("search_path", "'pg_catalog, pg_temp'")),
			c.statement(s.declare(sql), slots...),
			c.statement(setSQL("search_path", "pg_catalog.current_setting('"+pathSetting+"')")),
		},
	}
}
