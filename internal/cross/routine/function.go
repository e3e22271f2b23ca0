package routine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// An Invocation is a statement that only calls a function: SELECT f(...), or SELECT * FROM f(...).
type Invocation struct {
	cache     *analyze.Cache
	copied    *Copy
	arguments string // a query for them
	check     string // one that has PostgreSQL find the function and check the right to call it
	name      string // of its result
	from      *pg.RangeFunction
}

// Function returns the one that it calls.
func (in *Invocation) Function() *catalog.Function { return in.copied.function }

// soleCall returns nil for any other statement.
func soleCall(tree *pg.Node) (_ *pg.FuncCall, name string, from *pg.RangeFunction) {
	q := tree.GetSelectStmt()
	if len(q.GetTargetList()) != 1 || len(q.FromClause) > 1 || q.WhereClause != nil || q.HavingClause != nil || q.WithClause != nil || q.IntoClause != nil ||
		q.LimitOffset != nil || q.LimitCount != nil && q.LimitCount.GetAConst().GetIval().GetIval() < 1 ||
		len(q.GroupClause)+len(q.SortClause)+len(q.DistinctClause)+len(q.LockingClause)+len(q.WindowClause) > 0 {
		return nil, "", nil
	}
	target := q.TargetList[0].GetResTarget()
	if len(q.FromClause) == 0 {
		return target.Val.GetFuncCall(), target.Name, nil
	}
	from, star := q.FromClause[0].GetRangeFunction(), target.Val.GetColumnRef().GetFields()
	if from == nil || from.Ordinality || from.IsRowsfrom || from.Coldeflist != nil || from.Alias.GetColnames() != nil || len(star) != 1 || star[0].GetAStar() == nil {
		return nil, "", nil
	}
	return from.Functions[0].GetList().GetItems()[0].GetFuncCall(), from.Alias.GetAliasname(), from
}

// overloads returns the functions that a call may mean.
func overloads(c *catalog.Catalog, n *pg.FuncCall, path []string) []*catalog.Function {
	schema, name := analyze.SplitName(n.GetFuncname())
	return c.Functions(path, schema, name)
}

// Invoked returns a statement's Invocation, or says why it cannot span stores.
func Invoked(c *analyze.Cache, st analyze.Statement) (*Invocation, error) {
	tree, err := st.Tree()
	if err != nil {
		return nil, err
	}
	n, name, from := soleCall(tree)
	var f *catalog.Function
	arguments := &pg.SelectStmt{Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}
	for _, overload := range overloads(c.Catalog(), n, st.Path) {
		if targets, fits := argumentsFor(overload, n.Args); fits || overload.Builtin || overload.Variadic {
			if f != nil {
				return nil, fmt.Errorf("function %s has overloads that take as many arguments", f.Name)
			}
			f, arguments.TargetList = overload, targets
		}
	}
	if f == nil {
		return nil, errors.New("no function takes those arguments")
	}
	in := &Invocation{cache: c, name: name, from: from}
	if in.copied, err = copyOf(c, f, analyze.Trigger{}, pathIn(f, st.Path)); err != nil {
		return nil, err
	}
	if f.ReturnsSet && tree.GetSelectStmt().LimitCount != nil {
		return nil, fmt.Errorf("function %s returns a set, and is called under LIMIT", f.Name)
	}
	if in.arguments, err = analyze.Print(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: arguments}}); err != nil {
		return nil, err
	}
	found, err := c.Get(in.arguments, st.Path)
	if err != nil {
		return nil, err
	}
	if p := found[0].Plan; len(p.Reads)+len(p.Writes) > 0 || p.Opaque || p.Unknown || p.Private || analyze.Find[*pg.CollateClause](tree) != nil {
		return nil, fmt.Errorf("an argument of function %s uses a table or COLLATE", f.Name)
	}
	in.check, err = analyze.PrintExpression(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: n}})
	in.check = "SELECT " + in.check + " LIMIT 0" // in FROM, the planner could open a function in SQL
	return in, err
}

// argumentsFor returns a call's arguments in a function's order, as its types and with its defaults.
func argumentsFor(f *catalog.Function, given []*pg.Node) (targets []*pg.Node, fits bool) {
	parameters, _, err := signature(f)
	if err != nil {
		return nil, false
	}
	used := 0
	for i, p := range slices.DeleteFunc(parameters, func(p *pg.FunctionParameter) bool { return !isInput(p) }) {
		value := p.Defexpr
		for j, argument := range given {
			if named := argument.GetNamedArgExpr(); named == nil && j == i || named != nil && named.Name == p.Name {
				value, used = cmp.Or(named.GetArg(), argument), used+1
			}
		}
		cast, err := analyze.ParseExpression("NULL::" + typeName(p.ArgType))
		if value == nil || err != nil {
			return nil, false
		}
		cast.GetTypeCast().Arg = value
		if _, name := analyze.SplitName(p.ArgType.Names); name == "bpchar" || name == "bit" { // whose keywords would be printed, and mean a length of 1
			cast.GetTypeCast().TypeName.Names = []*pg.Node{pg.MakeStrNode(name)}
		}
		targets = append(targets, pg.MakeResTargetNodeWithVal(cast, 0))
	}
	return targets, used == len(given)
}

// Run calls the function with the parameters of the client's query, and returns a query that gives its result.
func (in *Invocation) Run(s Session, client wire.Query) (wire.Query, error) {
	q := wire.Query{SQL: in.arguments, Params: client.Params, ParamOIDs: client.ParamOIDs, ParamFormats: client.ParamFormats, Once: true}
	arguments, err := s.Call(q)
	if err != nil {
		return q, err
	}
	if len(arguments.Rows) != 1 {
		return q, unsupported.StoredCode.Errorf("function %s uses several stores, so its arguments cannot be sets", in.copied.function.Name)
	}
	q.SQL = in.check
	rows, err := in.rows(s, q, arguments.Rows[0])
	result := wire.Query{SQL: in.result(rows != nil), Params: make([][]byte, len(in.copied.outputs)), ResultFormats: client.ResultFormats, Promise: client.Promise}
	if in.copied.function.ReturnsSet {
		for i := range result.Params {
			values := make([][]byte, len(rows))
			for j, row := range rows {
				values[j] = row[i]
			}
			result.Params[i] = literal.NullableArray(values)
		}
	} else if rows != nil {
		copy(result.Params, rows[0])
	}
	return result, err
}

// rows returns none if the function has not been called, or has returned none.
func (in *Invocation) rows(s Session, check wire.Query, arguments [][]byte) (rows [][][]byte, _ error) {
	f, checks := in.copied.function, []wire.Query{check}
	if skipped := f.Strict && slices.ContainsFunc(arguments, func(v []byte) bool { return v == nil }); skipped || hasSettings(f) {
		if _, err := s.Evaluate(check); skipped || err != nil {
			return nil, err
		}
		checks = nil
	}
	err := under(s, in.cache, f, analyze.Trigger{}, func(copied *Copy) error {
		r := &run{Copy: copied, session: s, values: arguments}
		switch outputs, err := r.finish(checks...); {
		case err != nil:
			return err
		case f.ReturnsSet:
			rows = r.set
		case copied.returnsVoid() && f.Language != "sql":
			rows = [][][]byte{{{}}}
		case outputs != nil:
			rows = [][][]byte{outputs}
		}
		return nil
	})
	return rows, err
}

// result returns a query whose columns are those of the statement.
func (in *Invocation) result(called bool) string {
	outputs, name := in.copied.outputs, quote(cmp.Or(in.name, in.copied.function.Name))
	var values, columns, arrays, names []string
	for i, c := range outputs {
		value := fmt.Sprintf("$%d::pg_catalog.varchar", i+1)
		if in.copied.function.ReturnsSet {
			arrays, names = append(arrays, "pg_catalog.unnest("+value+"[])"), append(names, "v"+strconv.Itoa(i))
			value, called = "cleave_rows."+names[i], true
		}
		values = append(values, value+"::"+c.sqlType)
		columns = append(columns, values[i]+" AS "+quote(c.name))
	}
	var from []string
	if arrays != nil {
		from = append(from, "ROWS FROM ("+strings.Join(arrays, ", ")+") cleave_rows ("+strings.Join(names, ", ")+")")
	}
	list := values[0] + " AS " + name
	switch {
	case in.from != nil && len(outputs) > 1:
		list = strings.Join(columns, ", ")
	case in.from != nil:
		if outputs[0].name != "" {
			name = quote(outputs[0].name)
		}
		list, from = name+".*", append(from, "COALESCE("+values[0]+") "+name)
	case len(outputs) > 1:
		list = fmt.Sprintf("CASE WHEN %t THEN ROW(%s) END AS %s", called, strings.Join(values, ", "), name)
	}
	if from == nil {
		return "SELECT " + list
	}
	return "SELECT " + list + " FROM " + strings.Join(from, ", ")
}
