package join

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// sessionFunctions are built in, and depend only on settings that a session has in every store.
// They are all the STABLE ones that compute a value from their arguments, but for format and those that may read the time.
var sessionFunctions = strings.Fields(`array_to_string concat concat_ws convert convert_from convert_to length quote_literal quote_nullable to_char to_number
	date date_part date_trunc extract make_timestamptz overlaps timezone to_date to_timestamp xml_is_well_formed
	jsonb_path_exists_tz jsonb_path_match_tz jsonb_path_query_array_tz jsonb_path_query_first_tz
	json_to_tsvector jsonb_to_tsvector phraseto_tsquery plainto_tsquery to_tsquery to_tsvector ts_headline websearch_to_tsquery`)

// jsonFunctions are such too, but call the application's casts to json.
var jsonFunctions = strings.Fields(`array_to_json json_build_array json_build_object jsonb_build_array jsonb_build_object row_to_json to_json to_jsonb`)

// clockOf returns the type of an expression that is the transaction's start, or "".
func clockOf(n *pg.Node) string {
	switch n.GetSqlvalueFunction().GetOp() {
	case pg.SQLValueFunctionOp_SVFOP_CURRENT_DATE:
		return "date"
	case pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP:
		return "timestamp"
	case pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP:
		return "timestamptz"
	}
	if call := n.GetFuncCall(); call != nil && call.Args == nil {
		if schema, name := analyze.SplitName(call.Funcname); name == "now" && (schema == "" || schema == "pg_catalog") {
			return "timestamptz"
		} else if schema == "cleave" { // from a view's text
			return map[string]string{"now": "timestamptz", "current_timestamp": "timestamptz", "localtimestamp": "timestamp", "current_date": "date"}[name]
		}
	}
	return ""
}

// portable says whether an expression gives the same result in any store, however often it is evaluated.
func (c *compiler) portable(expr *pg.Node) bool {
	ok := true
	analyze.Walk(expr, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.Node:
			return clockOf(n) == ""
		case *pg.A_Const:
			return false
		case *pg.ParamRef:
			ok = ok && c.paramTypes[n.Number-1] != ""
		case *pg.TypeName:
			_, name := analyze.SplitName(n.Names)
			ok = ok && !strings.HasPrefix(name, "reg")
		case *pg.FuncCall:
			overloads := c.overloads(n)
			ok = ok && overloads != nil && !slices.ContainsFunc(overloads, c.local)
		case *pg.A_Expr:
			_, name := analyze.SplitName(n.Name)
			ok = ok && !slices.ContainsFunc(c.catalog.Operators(name), c.local)
		case *pg.ColumnRef, *pg.String, *pg.Integer, *pg.List, *pg.BoolExpr, *pg.NullTest, *pg.BooleanTest, *pg.TypeCast,
			*pg.CaseExpr, *pg.CaseWhen, *pg.CoalesceExpr, *pg.MinMaxExpr, *pg.A_ArrayExpr, *pg.RowExpr,
			*pg.CollateClause, *pg.A_Indirection, *pg.A_Indices, *pg.NamedArgExpr:
		default:
			ok = false
		}
		return ok
	})
	if ok && isFallible(expr) {
		c.fallible, ok = true, !c.Careful
	}
	return ok
}

// local says whether a function's result may depend on where it runs.
func (c *compiler) local(f *catalog.Function) bool {
	if f.Builtin && slices.Contains(jsonFunctions, f.Name) {
		return slices.ContainsFunc(c.catalog.Operators(catalog.Conversions), func(cast *catalog.Function) bool {
			return !cast.Builtin && strings.Contains(cast.Result, "json") && c.local(cast)
		})
	}
	if f.Builtin {
		return f.Aggregate || f.ReturnsSet || !f.Immutable && !slices.Contains(sessionFunctions, f.Name)
	}
	plan := c.Cache.Routine(f, c.path)
	return f.Aggregate || f.ReturnsSet || !f.Immutable || plan.Reads != nil || plan.Opaque
}

// export prints a portable expression for use in a fetch, with its columns taken from one row.
func (c *compiler) export(expr *pg.Node, row string, columnOf func(*pg.ColumnRef) *catalog.Column) (string, bool) {
	return c.exportWith(expr, func(ref *pg.ColumnRef) *pg.Node { return columnRef(row, columnOf(ref).Name) })
}

func (c *compiler) exportWith(expr *pg.Node, replace func(*pg.ColumnRef) *pg.Node) (string, bool) {
	expr = proto.CloneOf(expr)
	if !c.typeValues(expr, replace) {
		return "", false
	}
	sql, err := analyze.PrintExpression(expr)
	return "(" + sql + ")", err == nil
}

// typeValues gives each parameter in a tree a cast, makes the clock one, and replaces the columns.
func (c *compiler) typeValues(tree *pg.Node, replace func(*pg.ColumnRef) *pg.Node) bool {
	ok := true
	form := "$1::%s"
	if c.blind {
		form = "coalesce((SELECT NULL::%s))" // which the planner cannot look into
	}
	casts := map[string]*pg.Node{} // by type, as a statement can have thousands of values
	cast := func(n *pg.Node, param int, typ string) {
		if casts[typ] == nil {
			typed, err := analyze.ParseExpression(fmt.Sprintf(form, typ))
			if casts[typ], ok = typed, ok && err == nil; err != nil {
				return
			}
		}
		n.Node = proto.CloneOf(casts[typ]).Node
		for _, ref := range find[*pg.ParamRef](n) {
			ref.Number = int32(param) //nolint:gosec // the protocol has fewer
		}
	}
	analyze.Walk(tree, func(m proto.Message) bool {
		n, isNode := m.(*pg.Node)
		switch {
		case !isNode:
			return true
		case n.GetColumnRef() != nil:
			n.Node = replace(n.GetColumnRef()).Node
		case n.GetParamRef() != nil:
			number := int(n.GetParamRef().Number)
			cast(n, number, c.paramTypes[number-1])
		case clockOf(n) != "":
			cast(n, c.number(clockParam), "timestamptz::"+clockOf(n))
		default:
			return true
		}
		return false
	})
	return ok
}
