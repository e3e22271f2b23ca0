package analyze

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// variables says where a function's variables get their values. Those of one name count as one, and a record includes its fields.
type variables struct {
	parameters []*pg.FunctionParameter
	holdsText  map[string]bool
	sources    map[string][]*pg.Node // queries; nil stands for a value that the source does not show
}

var wordlessType = regexp.MustCompile(`(?i)^(pg_catalog\.)?"?((small|big)?int(eger|[248]|erval)?|numeric|decimal|real|float[48]?|double|bool(ean)?|` +
	`date|time(stamp)?(tz)?|uuid|oid|reg(class|type|role|namespace))\b"?\s*($|[^.%\s])`)

// parametersOf returns them in the order of their numbers.
func parametersOf(f *catalog.Function) []*pg.FunctionParameter {
	trees, err := Parse(Respell("CREATE FUNCTION f(" + f.Arguments + ") RETURNS void AS ''"))
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(Find[*pg.FunctionParameter](trees[0]), func(p *pg.FunctionParameter) bool {
		return f.Language == "sql" && f.Result != "" && p.Mode == pg.FunctionParameterMode_FUNC_PARAM_OUT
	})
}

// declare takes the tree of a function in PL/pgSQL.
func (v *variables) declare(tree any) {
	v.holdsText, v.sources = map[string]bool{}, map[string][]*pg.Node{"new": {nil}, "old": {nil}, "sqlerrm": {nil}}
	functions, _ := tree.([]any)
	for _, f := range functions {
		datums, _ := field(field(f, "PLpgSQL_function"), "datums").([]any)
		for _, datum := range datums {
			scalar := field(datum, "PLpgSQL_var")
			kind, _ := field(field(field(scalar, "datatype"), "PLpgSQL_type"), "typname").(string)
			if names := datumNames(datum); names != nil && field(datum, "PLpgSQL_row") == nil {
				v.holdsText[names[0]] = v.holdsText[names[0]] || !wordlessType.MatchString(kind)
			}
			if initial := field(scalar, "default_val"); initial != nil {
				v.assign(datumNames(datum), initial)
			}
			if row, ok := field(scalar, "cursor_explicit_argrow").(float64); ok && row > 0 {
				v.assign(datumNames(datums[int(row)]), nil)
			}
		}
		v.collect(datums, f)
	}
}

func datumNames(datum any) (names []string) {
	fields, _ := field(field(datum, "PLpgSQL_row"), "fields").([]any)
	for _, f := range fields {
		name, _ := field(f, "name").(string)
		names = append(names, strings.Split(name, ".")...)
	}
	for _, kind := range []string{"PLpgSQL_var", "PLpgSQL_rec"} {
		if name, ok := field(field(datum, kind), "refname").(string); ok {
			names = append(names, name)
		}
	}
	return names
}

func (v *variables) assign(names []string, expression any) {
	if names == nil {
		return
	}
	var query *pg.Node
	if trees, err := Parse(sqlOf(field(expression, "PLpgSQL_expr"))); err == nil && len(trees) == 1 {
		query = trees[0].Stmt
	}
	for _, name := range names {
		v.sources[name] = append(v.sources[name], query)
	}
}

// datumAt gives a record for its field. The tree leaves out a number that is 0.
func datumAt(datums []any, number any) any {
	n, _ := number.(float64)
	if int(n) >= len(datums) {
		return nil
	}
	if part := field(datums[int(n)], "PLpgSQL_recfield"); part != nil {
		return datumAt(datums, field(part, "recparentno"))
	}
	return datums[int(n)]
}

func (v *variables) collect(datums []any, node any) {
	items, _ := node.([]any)
	for _, item := range items {
		v.collect(datums, item)
	}
	fields, _ := node.(map[string]any)
	for key, n := range fields {
		switch strings.TrimPrefix(key, "PLpgSQL_") {
		case "stmt_assign", "stmt_foreach_a":
			v.assign(datumNames(datumAt(datums, field(n, "varno"))), field(n, "expr"))
		case "stmt_execsql", "stmt_dynexecute", "stmt_fetch":
			v.assign(datumNames(field(n, "target")), field(n, "sqlstmt"))
		case "stmt_fors":
			v.assign(datumNames(field(n, "var")), field(n, "query"))
		case "stmt_forc":
			v.assign(datumNames(field(n, "var")), field(field(datumAt(datums, field(n, "curvar")), "PLpgSQL_var"), "cursor_explicit_expr"))
		case "stmt_dynfors":
			v.assign(datumNames(field(n, "var")), nil)
		case "diag_item":
			v.assign(datumNames(datumAt(datums, field(n, "target"))), nil)
		case "stmt_call":
			v.assignOutputs(sqlOf(field(field(n, "expr"), "PLpgSQL_expr")))
		}
		v.collect(datums, n)
	}
}

// assignOutputs takes a CALL for a source of each variable that it is given.
func (v *variables) assignOutputs(call string) {
	trees, _ := Parse(call)
	for _, tree := range trees {
		for _, ref := range Find[*pg.ColumnRef](tree) {
			for _, part := range ref.Fields {
				v.sources[part.GetString_().GetSval()] = append(v.sources[part.GetString_().GetSval()], tree.Stmt)
			}
		}
	}
}
