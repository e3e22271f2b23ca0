package analyze

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// Dynamic SQL is judged by the strings in its code and the statement's values. This file finds where that is not enough, because
// a column's name may come from a row, or be computed. It follows the text back through variables, queries and calls.

// demand is what a value must be, for the use that it has.
type demand int

const (
	inSight  demand = iota // it names no column but by those strings, or by the catalog
	aTable                 // or else it is one quoted name
	withoutX               // it lacks that letter, and so may be cut and rearranged
)

// origins is the function in which an expression stands.
type origins struct {
	*variables
	plain uint64 // the parameters whose values are in sight, by their places
}

type tracer struct {
	origins
	cache  *Cache
	query  *pg.Node // whose columns an expression may use; nil if that is not known
	traced map[trace]bool
	depth  int // a chain of variables can be as long as its function
}

type trace struct {
	node *pg.Node
	want demand
}

// showsText says whether expressions that may become dynamic SQL are in sight.
func (a *analysis) showsText(s scope, values ...*pg.Node) bool {
	t := tracer{origins: s.origins, cache: a.cache, traced: map[trace]bool{}}
	if t.variables == nil {
		t.variables = new(variables)
	}
	return t.all(inSight, values...)
}

// plainArguments gives origins.plain for a call.
func (a *analysis) plainArguments(s scope, f *catalog.Function, args []*pg.Node) (plain uint64) {
	if f.Builtin || f.Language != "sql" && f.Language != "plpgsql" {
		return 0
	}
	place := 0
	for i, p := range a.cache.body(f).variables.parameters {
		if f.Result != "" && p.Mode == pg.FunctionParameterMode_FUNC_PARAM_OUT {
			plain |= 1 << i
			continue
		}
		values := []*pg.Node{p.Defexpr}
		for at, arg := range args {
			if named := arg.GetNamedArgExpr(); named != nil && named.Name == p.Name {
				values = append(values, named.Arg)
			} else if named == nil && (at == place || at > place && f.Variadic && p.Mode == pg.FunctionParameterMode_FUNC_PARAM_VARIADIC) {
				values = append(values, arg)
			}
		}
		if place++; a.showsText(s, values...) {
			plain |= 1 << i
		}
	}
	return plain
}

func (t tracer) all(want demand, values ...*pg.Node) bool {
	return !slices.ContainsFunc(values, func(n *pg.Node) bool { return !t.meets(n, want) })
}

func (t tracer) meets(value *pg.Node, want demand) bool {
	if value == nil || t.traced[trace{value, want}] {
		return true
	}
	if t.depth++; t.depth > maxDepth {
		return false
	}
	t.traced[trace{value, want}] = true
	switch n := Unwrap(value).(type) {
	case *pg.A_Const:
		return want != withoutX || !strings.ContainsAny(n.GetSval().GetSval(), "xX")
	case *pg.SQLValueFunction, *pg.BoolExpr, *pg.NullTest:
		return true
	case *pg.TypeCast:
		_, to := SplitName(n.GetTypeName().GetNames())
		return wordlessType.MatchString(to) || t.meets(n.Arg, want)
	case *pg.A_Expr:
		if _, operator := SplitName(n.Name); operator == "||" {
			return t.joined(want, operands(value))
		}
		return t.all(withoutX, n.Lexpr, n.Rexpr)
	case *pg.ResTarget:
		return t.meets(n.Val, want)
	case *pg.A_Indirection:
		return t.meets(n.Arg, want)
	case *pg.A_ArrayExpr:
		return t.all(want, n.Elements...)
	case *pg.List:
		return t.all(want, n.Items...)
	case *pg.CoalesceExpr:
		return t.all(want, n.Args...)
	case *pg.CaseExpr:
		return t.all(want, n.Args...) && t.meets(n.Defresult, want)
	case *pg.CaseWhen:
		return t.meets(n.Result, want)
	case *pg.SubLink:
		return t.meets(n.Subselect, want)
	case *pg.SelectStmt:
		if t.query == nil {
			t.query = value
		}
		return !slices.ContainsFunc(arms(n), func(arm *pg.SelectStmt) bool { return !t.all(want, slices.Concat(arm.TargetList, arm.ValuesLists)...) })
	case *pg.FuncCall:
		return t.call(n, want)
	case *pg.ParamRef:
		if int(n.Number) > len(t.parameters) || n.Number < 1 { // the client's
			return want != withoutX && t.holdsText == nil
		}
		return t.parameter(int(n.Number)-1, want) && t.assigned("$"+strconv.Itoa(int(n.Number)), "", want) && t.assigned(t.parameters[n.Number-1].Name, "", want)
	case *pg.ColumnRef:
		return t.reference(n, want)
	}
	return false
}

func arms(n *pg.SelectStmt) []*pg.SelectStmt {
	if n.Larg == nil {
		return []*pg.SelectStmt{n}
	}
	return append(arms(n.Larg), arms(n.Rarg)...)
}

func operands(value *pg.Node) []*pg.Node {
	if _, operator := SplitName(value.GetAExpr().GetName()); operator == "||" {
		return append(operands(value.GetAExpr().Lexpr), operands(value.GetAExpr().Rexpr)...)
	}
	return []*pg.Node{value}
}

var (
	keepsWords   = regexp.MustCompile(`^(concat_ws|string_agg|array_(agg|append|cat|to_string)|unnest|lower|upper|quote_ident|min|max|repeat)$`)
	keepsLetters = regexp.MustCompile(`^((regexp_)?replace|translate|reverse|substr(ing)?|left|right|[lr]pad|[blr]trim|split_part|string_to_array)$`)
	givesNoName  = regexp.MustCompile(`^(quote_(literal|nullable)|format_type|current_schema|pg_get_(\w+def|expr|serial_sequence))$`)
	givesNoWords = regexp.MustCompile(`^(extract|date_(part|trunc)|now|count|length|floor|ceil|round|nextval|generate_series|md5)$`)
	placeholder  = regexp.MustCompile(`%(?:(\d+)\$)?-?\d*(.)`)

	beforeTable = regexp.MustCompile(`(?i)(\b(from|join|into|update|table|truncate|only|of|exists|index|schema|sequence|view|partition|analyze|as|to)\s+(("[^"]*"|\w+)\.)?|\$\d+\)?\.)$`)
	// The same words may come before an operand, or end a comment.
	beforeOperand = regexp.MustCompile(`(?is)((\bdistinct\s+|\b(trim|substring|extract|overlay)\b.*)from|\bsimilar\s+to|--[^\n]*)\s+\S*$`)
	endsInX       = regexp.MustCompile(`(?i)\bx$`)
	closedCall    = regexp.MustCompile(`\w*\s*\([^()'"$/-]*\)`) // with no string or comment that could have its parenthesis
)

func withoutCalls(text string) string {
	for closedCall.MatchString(text) {
		text = closedCall.ReplaceAllString(text, " _ ")
	}
	return text
}

func (t tracer) call(n *pg.FuncCall, want demand) bool {
	_, name := SplitName(n.Funcname)
	overloads := t.cache.catalog.FunctionsNamed(name)
	switch {
	case slices.ContainsFunc(overloads, func(f *catalog.Function) bool { return !f.Builtin && f.Extension == "" }):
	case name == "format" && len(n.Args) > 0:
		return t.formatted(want, n.Args)
	case name == "concat":
		return t.joined(want, n.Args)
	case name == "to_char" && len(n.Args) == 2:
		return t.meets(n.Args[1], withoutX)
	case givesNoWords.MatchString(name), name == "quote_ident" && want == aTable:
		return true
	case givesNoName.MatchString(name):
		return want != withoutX
	case keepsWords.MatchString(name):
		return t.all(anywhere(want), n.Args...)
	case keepsLetters.MatchString(name):
		return t.all(withoutX, n.Args...)
	}
	return overloads != nil && !slices.ContainsFunc(overloads, func(f *catalog.Function) bool {
		return !wordlessType.MatchString(strings.TrimPrefix(f.Result, "SETOF "))
	})
}

// anywhere is the demand on a part of a value, whose place in it is not known.
func anywhere(want demand) demand {
	if want == aTable {
		return inSight
	}
	return want
}

// formatted takes the arguments of format().
func (t tracer) formatted(want demand, args []*pg.Node) bool {
	template := args[0].GetAConst().GetSval().GetSval()
	var parts []*pg.Node
	copied, place := 0, 0
	for _, m := range placeholder.FindAllStringSubmatchIndex(template, -1) {
		if template[m[4]] == '%' {
			continue
		}
		if place++; m[2] >= 0 {
			place, _ = strconv.Atoi(template[m[2]:m[3]])
		}
		function := map[byte]string{'s': "concat", 'I': "quote_ident", 'L': "quote_literal"}[template[m[4]]]
		if function == "" || place >= len(args) {
			return t.all(anywhere(want), args...)
		}
		parts = append(parts, pg.MakeAConstStrNode(template[copied:m[0]], -1), pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(function)}, args[place:place+1], -1))
		copied = m[1]
	}
	if parts == nil {
		return t.all(anywhere(want), args...)
	}
	return t.joined(want, append(parts, args[0]))
}

// joined takes the parts of a text in their order.
func (t tracer) joined(want demand, parts []*pg.Node) bool {
	before := ""
	if want == aTable {
		before = "TABLE "
	}
	for _, part := range parts {
		here, text := anywhere(want), part.GetAConst().GetSval().GetSval()
		if part.GetAConst() == nil {
			if text = "part"; endsInX.MatchString(before) {
				return false
			}
			if want != withoutX && beforeTable.MatchString(before) && !beforeOperand.MatchString(withoutCalls(before)) && !t.cache.hasXminView() {
				here = aTable
			}
		}
		if before += text; !t.meets(part, here) {
			return false
		}
	}
	return true
}

// reference takes a name for everything that it could mean.
func (t tracer) reference(n *pg.ColumnRef, want demand) bool {
	qualifier, name := SplitName(n.Fields)
	found, ok := t.column(name, want)
	for _, candidate := range [][2]string{{name, ""}, {qualifier, name}} {
		variable, part := candidate[0], candidate[1]
		place := slices.IndexFunc(t.parameters, func(p *pg.FunctionParameter) bool { return p.Name == variable })
		holdsText, declared := t.holdsText[variable]
		switch {
		case variable == "":
		case strings.HasPrefix(variable, "tg_") && place < 0: // a trigger's arguments are among the strings
			found, ok = true, ok && want != withoutX && t.assigned(variable, part, want)
		case part != "" && (variable == "new" || variable == "old"):
			found, ok = true, ok && !slices.ContainsFunc(t.cache.catalog.Relations, func(r *catalog.Relation) bool { return r.Triggers != nil && hasText(r, part) })
		case declared || place >= 0:
			found, ok = true, ok && (place < 0 || t.parameter(place, want)) && (!holdsText || t.assigned(variable, part, want))
		}
	}
	return found && ok
}

func hasText(r *catalog.Relation, column string) bool {
	c := r.Column(column)
	return c != nil && !wordlessType.MatchString(c.Type)
}

func (t tracer) parameter(place int, want demand) bool {
	_, kind := SplitName(t.parameters[place].GetArgType().GetNames())
	return wordlessType.MatchString(kind) || t.plain&(1<<place) != 0 && want != withoutX
}

// assigned is for the values that a variable is given, or one field of those.
func (t tracer) assigned(variable, part string, want demand) bool {
	return !slices.ContainsFunc(t.sources[variable], func(query *pg.Node) bool {
		if call := query.GetCallStmt(); call != nil {
			_, name := SplitName(call.Funccall.Funcname)
			return slices.ContainsFunc(t.cache.catalog.FunctionsNamed(name), func(f *catalog.Function) bool { return strings.Contains(f.Arguments, "OUT ") })
		}
		t.query = query
		if found, ok := t.column(part, want); found {
			return !ok
		}
		return query == nil || !t.meets(query, want)
	})
}

var describesObject = regexp.MustCompile(`(name|schema|def|definition|type|owner)$`)

// column says whether anything in the query could be a column of some name, and whether all such meet a demand.
func (t tracer) column(name string, want demand) (found, ok bool) {
	if t.query == nil || name == "" {
		return false, name != ""
	}
	ok = true
	ctes := Find[*pg.CommonTableExpr](t.query)
	renames := slices.ContainsFunc(Find[*pg.Alias](t.query), func(a *pg.Alias) bool { return a.Colnames != nil }) ||
		slices.ContainsFunc(ctes, func(c *pg.CommonTableExpr) bool { return c.Aliascolnames != nil }) ||
		slices.ContainsFunc(Find[*pg.SelectStmt](t.query), func(s *pg.SelectStmt) bool { return s.Larg != nil })
	_, isVariable := t.holdsText[name]
	for _, from := range Find[*pg.RangeVar](t.query) {
		known := slices.ContainsFunc(ctes, func(c *pg.CommonTableExpr) bool { return c.Ctename == from.Relname })
		system := t.cache.catalog.Lookup([]string{"pg_catalog"}, from.Schemaname, from.Relname)
		for _, r := range append([]*catalog.Relation{system}, t.cache.catalog.Relations...) {
			switch {
			case r == nil || r.Name != from.Relname:
				continue
			case !r.System:
				found, ok = found || r.Column(name) != nil, ok && !hasText(r, name)
			case describesObject.MatchString(name):
				found, ok = true, ok && want != withoutX && (name != "attname" || !maySelectSystemColumns(t.query))
			}
			known = true
		}
		ok = ok && (known && from.Alias.GetColnames() == nil || isVariable)
	}
	for _, result := range Find[*pg.ResTarget](t.query) {
		if renames || result.Name == name {
			found, ok = true, ok && t.meets(result.Val, want)
		}
	}
	for _, rows := range Find[*pg.SelectStmt](t.query) {
		found, ok = found || rows.ValuesLists != nil, ok && t.all(want, rows.ValuesLists...)
	}
	for _, from := range Find[*pg.RangeFunction](t.query) {
		for _, function := range from.Functions {
			found, ok = true, ok && t.meets(function.GetList().GetItems()[0], want)
		}
	}
	return found, ok
}

// maySelectSystemColumns says whether a query of pg_attribute neither asks for positive numbers nor gets them from another catalog.
func maySelectSystemColumns(query *pg.Node) bool {
	return !slices.ContainsFunc(Find[*pg.A_Expr](query), func(e *pg.A_Expr) bool {
		_, operator := SplitName(e.Name)
		left, right := fieldName(e.Lexpr.GetColumnRef()) == "attnum", fieldName(e.Rexpr.GetColumnRef()) == "attnum"
		number := e.Rexpr.GetAConst().GetIval()
		return left && number != nil && number.Ival >= 0 && slices.Contains([]string{">", ">=", "="}, operator) ||
			left != right && operator == "=" && len(Find[*pg.ColumnRef](e)) > 1
	})
}
