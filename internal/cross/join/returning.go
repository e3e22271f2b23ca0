package join

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// returned gives the columns of an UPDATE or DELETE in a WITH, as far as those are plainly its target's. One that the condition
// leaves a single value, and that nothing assigns, has that in whichever version of a row is changed.
func returned(target *item, list, assigned []*pg.Node) (columns []column) {
	s := target.scan
	if s == nil || s.real().Kind != catalog.Table || s.real().HasRules || len(s.real().Triggers)+len(s.real().Children) > 0 {
		return unknownColumns
	}
	for _, node := range list {
		result := node.GetResTarget()
		names := stringsOf(result.Val.GetColumnRef().GetFields())
		if len(names) == 2 && names[0] == target.name {
			names = names[1:]
		}
		i := slices.IndexFunc(s.table.Columns, func(own *catalog.Column) bool { return slices.Equal(names, []string{own.Name}) })
		if i < 0 {
			break
		}
		own, col := s.table.Columns[i], column{name: result.Name}
		if col.name == "" {
			col.name = own.Name
		}
		isSet := slices.ContainsFunc(assigned, func(n *pg.Node) bool { return n.GetResTarget().Name == own.Name })
		if s.values[own] != "" && !own.Generated && !isSet {
			col.fixed = &fixedValue{own, s.values[own]}
		}
		columns = append(columns, col)
	}
	return append(columns, unknownColumns...)
}

// fixedValue is the SQL for the one value of a table's column.
type fixedValue struct {
	column *catalog.Column
	value  string
}
