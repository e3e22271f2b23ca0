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

// keysByPID says whether the statements of one function, or the client's own, may look rows up by the process id. They do not
// if they only log it, show it, or ask the catalog about it.
func keysByPID(trees []*pg.Node, trigger bool) bool {
	return slices.ContainsFunc(trees, func(tree *pg.Node) bool {
		calls := pidCalls(tree)
		switch {
		case calls == 0 || readsOnlyCatalog(tree):
			return false
		case len(Find[*pg.RangeVar](tree)) == 0: // it is returned, or kept in a variable
			return len(trees) == 1 && !trigger || slices.ContainsFunc(trees, filtersRows)
		}
		query := tree.GetSelectStmt()
		if insert := tree.GetInsertStmt(); insert != nil && insert.OnConflictClause == nil {
			query = insert.GetSelectStmt().GetSelectStmt()
		}
		for _, value := range slices.Concat(query.GetValuesLists(), query.GetTargetList(), tree.GetUpdateStmt().GetTargetList()) {
			calls -= pidCalls(value)
			for _, subquery := range Find[*pg.SubLink](value) {
				if !readsOnlyCatalog(subquery.Subselect) {
					calls += pidCalls(subquery.Subselect)
				}
			}
		}
		return calls > 0
	})
}

func filtersRows(tree *pg.Node) (filters bool) {
	Walk(tree, func(m message) bool {
		if n, ok := m.(interface{ GetWhereClause() *pg.Node }); ok && n.GetWhereClause() != nil {
			filters = true
		}
		return !filters
	})
	return filters && !readsOnlyCatalog(tree)
}

func pidCalls(tree *pg.Node) (n int) {
	for _, call := range Find[*pg.FuncCall](tree) {
		if _, name := SplitName(call.Funcname); name == backendPID {
			n++
		}
	}
	return n
}

func readsOnlyCatalog(tree *pg.Node) bool {
	relations := Find[*pg.RangeVar](tree)
	return len(relations) > 0 && !slices.ContainsFunc(relations, func(r *pg.RangeVar) bool { return !strings.HasPrefix(r.Relname, "pg_") })
}

func callsPID(d catalog.Dependencies) bool {
	return slices.ContainsFunc(d.Functions, func(f *catalog.Function) bool { return f.Builtin && f.Name == backendPID })
}

// queriesByPID is keysByPID for a stored query, of which the catalog has only what it uses.
func queriesByPID(d catalog.Dependencies) bool {
	return callsPID(d) && slices.ContainsFunc(slices.Concat(d.Reads, d.Writes), func(r *catalog.Relation) bool { return !r.System })
}

// KeysByPID says whether any stored code may look rows up by the process id.
func (c *Cache) KeysByPID() bool { return c.keysByPID() }

func (c *Cache) findKeysByPID() bool {
	return slices.ContainsFunc(c.catalog.Relations, func(r *catalog.Relation) bool { return callsPID(r.Policies) || queriesByPID(r.Query) }) ||
		slices.ContainsFunc(c.catalog.AllFunctions(), func(f *catalog.Function) bool {
			return !f.Builtin && f.Schema != "cleave" && (queriesByPID(f.Uses) ||
				(f.Language == "sql" || f.Language == "plpgsql") && strings.Contains(strings.ToLower(f.Source), backendPID) && keysByPID(c.body(f).statements, f.Result == "trigger"))
		})
}

var (
	// LooksUpNames matches code that may find out, with no error, that a relation does not exist.
	LooksUpNames = regexp.MustCompile(`(?i)regclass|pg_class|pg_tables|information_schema|pg_my_temp_schema`)

	temporarySchema = regexp.MustCompile(`(?i)pg_my_temp_schema|pg_temp[._%\\]|local temporary`)
)

// noteSought collects the words by which a function may look for temporary tables.
func (a *analysis) noteSought(f *catalog.Function, b body) {
	if !b.opaque && !LooksUpNames.MatchString(f.Source) {
		return
	}
	if temporarySchema.MatchString(f.Source) {
		a.plan.Sought = append(a.plan.Sought, "")
	}
	for _, text := range stringsOf(f.Source) {
		a.plan.Sought = append(a.plan.Sought, words.FindAllString(strings.ToLower(text), -1)...)
	}
}

// MaySeek says whether a statement's functions may look for a temporary relation of that name, other than by naming it in a query.
func (p *Plan) MaySeek(name string) bool {
	return slices.Contains(p.Sought, "") || slices.Contains(p.Sought, strings.ToLower(name))
}
