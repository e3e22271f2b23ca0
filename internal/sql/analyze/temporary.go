package analyze

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// TemporaryFunction returns the function that a statement creates in pg_temp, or nil. Only the names of its arguments are kept.
func TemporaryFunction(tree *pg.Node) *catalog.Function {
	n := tree.GetCreateFunctionStmt()
	schema, name := SplitName(n.GetFuncname())
	if schema != "pg_temp" {
		return nil
	}
	f := &catalog.Function{Schema: schema, Name: name, Volatile: true, Result: "record"}
	f.Language = strings.ToLower(option(n.Options, "language").GetArg().GetString_().GetSval())
	if source := option(n.Options, "as").GetArg().GetList().GetItems(); len(source) > 0 {
		f.Source = source[0].GetString_().GetSval()
	}
	var arguments []string
	for _, node := range n.Parameters {
		p := node.GetFunctionParameter()
		mode, typ := "", "record"
		if p.Mode != pg.FunctionParameterMode_FUNC_PARAM_IN && p.Mode != pg.FunctionParameterMode_FUNC_PARAM_DEFAULT {
			mode = "OUT "
		}
		if !strings.Contains(f.Source, p.Name+".") {
			typ = "text" // which can be one of several targets of INTO
		}
		if p.Name != "" {
			arguments = append(arguments, mode+`"`+strings.ReplaceAll(p.Name, `"`, `""`)+`" `+typ)
		}
	}
	f.Arguments = strings.Join(arguments, ", ")
	switch _, result := SplitName(n.ReturnType.GetNames()); {
	case result == "trigger":
		f.Result = result
	case n.ReturnType.GetSetof():
		f.Result = "SETOF record"
	}
	return f
}

// TemporaryNames returns the functions in pg_temp that a statement calls, alters or drops.
func TemporaryNames(tree *pg.Node) (names []string) {
	Walk(tree, func(m message) bool {
		var parts []*pg.Node
		switch n := m.(type) {
		case *pg.FuncCall:
			parts = n.Funcname
		case *pg.ObjectWithArgs:
			parts = n.Objname
		}
		if schema, name := SplitName(parts); schema == "pg_temp" {
			names = append(names, name)
		}
		return true
	})
	return names
}

// Calling returns the plan of a statement that calls these functions, which are in no catalog.
func Calling(c *catalog.Catalog, st Statement, tree *pg.Node, functions []*catalog.Function) *Plan {
	a := newAnalysis(NewCache(c), st.Path) // a shared cache would keep their bodies
	a.top(tree)
	for _, f := range functions {
		a.function(scope{path: st.Path, fixed: true}, f)
	}
	a.plan.Shape = st.Shape
	return a.plan
}
