package analyze

import (
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// fieldCall follows the functions that row.name or (value).name may call. Value is nil for the first form.
func (a *analysis) fieldCall(s scope, name string, value *pg.Node) {
	for _, f := range a.catalog.Functions(s.path, "", name) {
		switch {
		case f.Builtin && value.GetColumnRef() == nil && value != nil:
			a.function(s, f)
			a.argument(s, name, value)
			a.stateInCall(s, name, value)
		case !f.Builtin && f.Arguments != "" && (value != nil || a.takesRow(s, f)):
			a.function(s, f)
		}
	}
}

var (
	firstArgument = regexp.MustCompile(`^(?:(?:IN|INOUT) )?(?:(?:"[^"]*"|\w+) )??((?:"[^"]*"|[\w.])+)(?:$|,| DEFAULT )`)
	scalarTypes   = []string{"integer", "bigint", "smallint", "text", "numeric", "boolean", "uuid", "date", "jsonb", "json"}
)

// takesRow says whether a function could be called on a row that has no column of its name.
func (a *analysis) takesRow(s scope, f *catalog.Function) bool {
	m := firstArgument.FindStringSubmatch(f.Arguments)
	if m == nil || slices.Contains(scalarTypes, m[1]) {
		return false
	}
	parts := append([]string{""}, catalog.SplitName(m[1])...)
	table := a.catalog.Lookup(s.path, parts[len(parts)-2], parts[len(parts)-1])
	return table == nil || table.Column(f.Name) == nil
}
