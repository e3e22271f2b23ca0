package routine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// An Invocation is a statement that only calls a function: SELECT f(...), or SELECT * FROM f(...).
type Invocation struct {
	cache     *analyze.Cache
	statement analyze.Statement
	types     []uint32 // of its parameters
	copied    *Copy
	arguments string // a query for them
	collated  string // its last column, if it must end with one that says whether they bring a collation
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

// Invoked returns a statement's Invocation, or says why it cannot span stores. The types are those that its client has given its parameters.
func Invoked(c *analyze.Cache, st analyze.Statement, types []uint32) (*Invocation, error) {
	tree, err := st.Tree()
	if err != nil {
		return nil, err
	}
	n, name, from := soleCall(tree)
	f, targets, err := resolve(c.Catalog(), st.Path, n, types)
	if err != nil {
		return nil, err
	}
	in := &Invocation{cache: c, statement: st, types: types, name: name, from: from}
	if in.copied, err = copyOf(c, f, analyze.Trigger{}, pathIn(f, st.Path)); err != nil {
		return nil, err
	}
	if f.ReturnsSet && tree.GetSelectStmt().LimitCount != nil {
		return nil, fmt.Errorf("function %s returns a set, and is called under LIMIT", f.Name)
	}
	if err := in.takeArguments(targets); err != nil {
		return nil, err
	}
	in.check, err = analyze.PrintExpression(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: n}})
	in.check = "SELECT " + in.check + " LIMIT 0" // in FROM, the planner could open a function in SQL
	return in, err
}

// resolve returns the one function that a call can mean, and its arguments. PostgreSQL drops a parameter of type void, which is how JDBC sends an OUT.
func resolve(c *catalog.Catalog, path []string, n *pg.FuncCall, types []uint32) (f *catalog.Function, arguments []*pg.Node, _ error) {
	given := slices.DeleteFunc(slices.Clone(n.GetArgs()), func(argument *pg.Node) bool {
		i := int(argument.GetParamRef().GetNumber()) - 1
		return 0 <= i && i < len(types) && types[i] == voidOID
	})
	for _, overload := range overloads(c, n, path) {
		if targets, fits := argumentsFor(overload, given); fits || overload.Builtin || overload.Variadic {
			if f != nil {
				return nil, nil, fmt.Errorf("function %s has overloads that take as many arguments, or a built-in namesake", f.Name)
			}
			f, arguments = overload, targets
		}
	}
	if f == nil {
		return nil, nil, errNoFunction
	}
	return f, arguments, nil
}

var errNoFunction = errors.New("no function takes those arguments")

// takeArguments is given casts. Those are explicit, and so would cut a row's field short where the call's own fail. The check finds that for constants.
func (in *Invocation) takeArguments(targets []*pg.Node) (err error) {
	f := in.copied.function
	for i, target := range targets {
		cuts := quirksOf(in.copied.catalog, in.copied.inputs[i].sqlType)&catalog.HasLength != 0
		if cuts && hasComputedRow(target.GetResTarget().Val.GetTypeCast().Arg) {
			return fmt.Errorf("an argument of function %s is a ROW with a computed field, for a type with a length. Cast it", f.Name)
		}
	}
	if in.copied.collates && len(targets) > 0 {
		targets = append(targets, collationOf(targets))
		if in.collated, err = analyze.PrintExpression(targets[len(targets)-1].GetResTarget().Val); err != nil {
			return err
		}
	}
	query := &pg.SelectStmt{TargetList: targets, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}
	if in.arguments, err = analyze.Print(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}); err != nil {
		return err
	}
	found, err := in.cache.Get(in.arguments, in.statement.Path)
	if err != nil {
		return err
	}
	if p := found[0].Plan; len(p.Reads)+len(p.Writes) > 0 || p.Opaque || p.Unknown || p.Private || p.Time.Statement || analyze.Find[*pg.CollateClause](query) != nil {
		return fmt.Errorf("an argument of function %s uses a table, COLLATE or statement_timestamp", f.Name)
	}
	return nil
}

// hasComputedRow leaves out those that the caller casts itself.
func hasComputedRow(argument *pg.Node) (found bool) {
	analyze.Walk(argument, func(m proto.Message) bool {
		row, _ := m.(*pg.RowExpr)
		_, cast := m.(*pg.TypeCast)
		found = found || slices.ContainsFunc(row.GetArgs(), isComputed)
		return !cast
	})
	return found
}

func isComputed(value *pg.Node) bool {
	for value.GetTypeCast() != nil {
		value = value.GetTypeCast().Arg
	}
	return value.GetAConst() == nil && value.GetParamRef() == nil
}

func (in *Invocation) errCollated() error {
	return in.copied.refusal("an argument of type name would give its variables collation C. Pass it through a variable of type text")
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
	arguments, err := in.evaluate(s, q)
	if err == nil {
		in, err = in.renewed(s.Analyzer())
	}
	if err != nil {
		return q, err
	}
	q.SQL = in.check
	rows, err := in.rows(s, q, arguments)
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

// evaluate returns the arguments. First it makes sure that the caller can name the types of those, and of the result.
func (in *Invocation) evaluate(s Session, q wire.Query) ([][]byte, error) {
	var named []string
	for _, c := range slices.Concat(in.copied.inputs, in.copied.outputs) {
		if schemaOf(c.sqlType) != "" {
			named = append(named, "NULL::"+c.sqlType+"[]")
		}
	}
	role, _ := s.Standing()
	if _, proven := in.copied.provenFor.Load(role); named != nil && (!proven || s.InReachOfHandler()) {
		if _, err := s.Call(wire.Query{SQL: "SELECT " + strings.Join(named, ", ")}); err != nil {
			return nil, in.copied.blame(err)
		}
		in.copied.provenFor.Store(role, nil)
	}
	a, err := s.Call(q)
	switch count := len(in.copied.inputs); {
	case err != nil:
		return nil, err
	case len(a.Rows) != 1:
		return nil, in.copied.refusal("its arguments are sets")
	case in.collated != "" && string(a.Rows[0][count]) == "t":
		return nil, in.errCollated()
	default:
		return a.Rows[0][:count], nil
	}
}

// renewed follows the query for the arguments, whose store has brought the router's catalog up to date. That may have another function.
func (in *Invocation) renewed(latest *analyze.Cache) (*Invocation, error) {
	if latest == in.cache {
		return in, nil
	}
	now, err := Invoked(latest, in.statement, in.types)
	changed := func(c column) bool { return !latest.Catalog().ReadsAsIn(in.copied.catalog, c.sqlType) }
	if err != nil || now.arguments != in.arguments || !slices.Equal(now.copied.outputs, in.copied.outputs) || slices.ContainsFunc(in.copied.inputs, changed) {
		return nil, sqlstate.Errorf(sqlstate.Retry, "could not serialize access: function %s has changed while it was called", in.copied.function.Name)
	}
	return now, nil
}

// rows returns none if the function has not been called, or has returned none.
func (in *Invocation) rows(s Session, check wire.Query, arguments [][]byte) (rows [][][]byte, _ error) {
	f, checks := in.copied.function, []wire.Query{check}
	if skipped := f.Strict && slices.ContainsFunc(arguments, func(v []byte) bool { return v == nil }); skipped || hasSettings(f) {
		if _, err := s.Evaluate(&Heard{}, check); skipped || err != nil {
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
