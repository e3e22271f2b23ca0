package analyze

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// Code can tell one connection from another: by its process id, and by looking for its temporary tables.

const backendPID = "pg_backend_pid"

// pidUses are the application's functions that have to do with the process id.
type pidUses struct {
	givers  map[string]bool // by name, those that make their result of it
	getters map[string]bool // the STABLE ones, which may look up what they are given
}

func (c *Cache) findPIDUses() (u pidUses) {
	u.givers, u.getters = map[string]bool{backendPID: true}, map[string]bool{}
	functions := slices.DeleteFunc(c.catalog.AllFunctions(), func(f *catalog.Function) bool {
		return f.Builtin || f.Schema == "cleave" || f.Language != "sql" && f.Language != "plpgsql"
	})
	for _, f := range functions {
		if (u.calls(f.Uses) || u.inText(f.Source)) && f.Result != "trigger" && f.Uses.Reads == nil && !slices.ContainsFunc(c.body(f).statements, usesTables) {
			u.givers[f.Name] = true
		}
		u.getters[f.Name] = u.getters[f.Name] || !f.Volatile && !f.Immutable
	}
	return u
}

func (u pidUses) inText(source string) bool {
	source = strings.ToLower(source)
	for name := range u.givers {
		if strings.Contains(source, name) {
			return true
		}
	}
	return false
}

func (u pidUses) calls(d catalog.Dependencies) bool {
	return slices.ContainsFunc(d.Functions, func(f *catalog.Function) bool { return u.givers[f.Name] })
}

// queries stands in for compares with a stored query, of which the catalog has only what it uses.
func (u pidUses) queries(d catalog.Dependencies) bool {
	return u.calls(d) && slices.ContainsFunc(d.Reads, func(r *catalog.Relation) bool { return !r.System })
}

var assignment = regexp.MustCompile(`(?i)(?:^|;|\b(?:declare|begin|then|else|loop)\b)\s*(?:(?:declare|begin)\s+)?(\w+)\s*(?:\w+\s*){0,2}(?::?=|\bdefault\b)([^;]*)|\bselect\b([^;]*)\binto\s+(\w+)`)

// compares says whether the statements of one function, or the client's own, compare the process id with anything but the
// catalog's, or hand it to a function that only reads. Source shows which variables have it.
func (u pidUses) compares(source string, trees []*pg.Node) (compares bool) {
	var variables []string
	for _, m := range assignment.FindAllStringSubmatch(strings.ToLower(source), -1) {
		if value := m[2] + m[3]; u.inText(value) && !strings.Contains(value, "from") {
			variables = append(variables, m[1]+m[4])
		}
	}
	outsideCatalog := func(root message, visit func(message)) {
		Walk(root, func(m message) bool {
			visit(m)
			query, ok := m.(*pg.SelectStmt)
			return !ok || query.FromClause == nil || usesTables(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}})
		})
	}
	var own []*pg.Node
	notePID := func(m message) {
		n, _ := m.(*pg.Node)
		if slices.Contains(own, n) {
			return
		}
		_, function := SplitName(n.GetFuncCall().GetFuncname())
		compares = compares || u.givers[function] || len(n.GetColumnRef().GetFields()) == 1 && slices.Contains(variables, ColumnName(n))
	}
	for _, tree := range trees {
		own = SelfLookups(tree)
		outsideCatalog(tree, func(m message) {
			if u.looksUp(m) {
				outsideCatalog(m, notePID)
			}
		})
	}
	return compares
}

func (u pidUses) looksUp(m message) bool {
	switch n := m.(type) {
	case *pg.A_Expr:
		_, operator := SplitName(n.Name)
		return operator == "=" || operator == "<>"
	case *pg.SubLink:
		return n.Testexpr != nil
	case *pg.JoinExpr:
		return n.Quals == nil
	case *pg.FuncCall:
		_, name := SplitName(n.Funcname)
		return n.Args != nil && u.getters[name]
	}
	return false
}

// usesTables says whether a query names a relation outside the catalog.
func usesTables(tree *pg.Node) bool {
	return slices.ContainsFunc(Find[*pg.RangeVar](tree), func(r *pg.RangeVar) bool { return !strings.HasPrefix(r.Relname, "pg_") })
}

// notePIDs follows the analysis of a function's statements, or of the client's own.
func (a *analysis) notePIDs(source string, trees []*pg.Node) {
	a.seesPIDs = a.seesPIDs || strings.Contains(strings.ToLower(source), "pg_") && slices.ContainsFunc(trees, seesPIDs)
	if l := &a.plan.State; a.plan.BackendPID && !l.KeysByPID {
		tellsApart := len(a.plan.Reads)+len(a.plan.Writes) > 0 && (a.seesPIDs || slices.ContainsFunc(trees, seesPIDs))
		l.KeysByPID = tellsApart || a.cache.pidUses().compares(source, trees)
	}
}

var (
	// LooksUpNames matches code that may find out, with no error, that a relation does not exist.
	LooksUpNames = regexp.MustCompile(`(?i)to_regclass|pg_class|pg_tables|information_schema|pg_my_temp_schema`)

	handler         = regexp.MustCompile(`(?is)\bexception\b.*\b(others|undefined_table|42P01|42000|syntax_error_or_access_rule_violation)\b`)
	temporarySchema = regexp.MustCompile(`(?i)pg_my_temp_schema|pg_temp[_%\\]|'pg_temp\.'|local temporary`)
	relationName    = regexp.MustCompile(`(?i)'(?:pg_temp\.)?"?(\w+)"?'|\b(?:from|join|table|into|update)\s+(?:only\s+)?(?:pg_temp\.)?"?(\w+)`)
)

// QuotedRelations returns the words of a text that stand where a relation's name could, in lower case.
func QuotedRelations(text string) (names []string) {
	for _, m := range relationName.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ToLower(m[1]+m[2]))
	}
	return names
}

// noteSought collects the names by which a function may look for temporary tables. Any other function fails for want of one.
func (a *analysis) noteSought(f *catalog.Function, b body) {
	catches := (b.opaque || strings.Contains(f.Source, "regclass")) && handler.MatchString(f.Source)
	if !catches && !LooksUpNames.MatchString(f.Source) {
		return
	}
	if a.plan.State.Seeks = true; temporarySchema.MatchString(f.Source) {
		a.plan.Sought = append(a.plan.Sought, "")
	}
	for _, text := range stringsOf(f.Source) {
		a.plan.Sought = append(a.plan.Sought, QuotedRelations(text)...)
	}
}

// MaySeek says whether a statement's functions may look for a temporary relation of that name, other than by naming it in a query.
func (p *Plan) MaySeek(name string) bool {
	return slices.Contains(p.Sought, "") || slices.Contains(p.Sought, strings.ToLower(name))
}
