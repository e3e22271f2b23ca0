package join

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// grouping is a select with its names and result columns.
type grouping struct {
	scope   *scope
	stmt    *pg.SelectStmt
	columns []column
}

// spellOut adds to GROUP BY the columns that follow from a grouped primary key, because fetched rows have no key.
func (c *compiler) spellOut(g grouping) {
	keys := g.keys()
	for _, it := range g.scope.items {
		s := it.scan
		if s == nil || !s.shipped || s.table.PrimaryKey == nil || !containsAll(keys[s], s.table.PrimaryKey) {
			continue
		}
		named := c.unaggregated(g.stmt, s.name)
		for _, col := range s.table.Columns {
			if !s.used[col] || slices.Contains(keys[s], col) || !named[s.alias(col)] && !named[""] {
				continue
			}
			if base(col).TypeOID == pgtype.JSONOID || base(col).TypeOID == pgtype.XMLOID || col.Category == geometric {
				c.fail(refusal("Take the column from a join on the grouped result.",
					"column %s of %s has no equality, so it cannot be selected by a GROUP BY that spans stores", col.Quoted, s.table))
			}
			g.stmt.GroupClause = append(g.stmt.GroupClause, columnRef(s.name, s.alias(col)))
		}
		if s.whole && (named[s.name] || named[""]) {
			row := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(s.name), pg.MakeAStarNode()}, 0)
			g.stmt.GroupClause = append(g.stmt.GroupClause, row)
		}
	}
}

// geometric is the category of point and its kin.
const geometric = "G"

// keys returns the plain columns in GROUP BY.
func (g grouping) keys() map[*scan][]*catalog.Column {
	keys := map[*scan][]*catalog.Column{}
	for _, key := range g.stmt.GroupClause {
		col := resultColumn(g.scope, key, g.columns)
		if i := indexOf(g.scope.columns, bareName(key)); i >= 0 && bareName(key) != "" {
			col = g.scope.columns[i]
		}
		if col.item != nil && col.item.scan != nil {
			keys[col.item.scan] = append(keys[col.item.scan], col.source.column)
		}
	}
	return keys
}

// unaggregated returns the names that a select may use of a table after grouping, with "" for *.
func (c *compiler) unaggregated(n *pg.SelectStmt, table string) map[string]bool {
	named := map[string]bool{}
	var visit func(m proto.Message, nested bool)
	visit = func(m proto.Message, nested bool) {
		switch n := m.(type) {
		case *pg.ColumnRef:
			if names := stringsOf(n.Fields); names[0] == table || len(names) == 1 && (names[0] != "" || !nested) {
				named[names[len(names)-1]] = true
			}
		case *pg.SubLink:
			nested = true
		case *pg.FuncCall:
			if n.Over == nil && !nested && c.isAggregate(n) {
				return
			}
		}
		analyze.Children(m, func(child proto.Message) { visit(child, nested) })
	}
	for _, node := range slices.Concat(n.TargetList, n.SortClause, n.DistinctClause, n.WindowClause, conjuncts(n.HavingClause)) {
		visit(node, false)
	}
	return named
}

func (c *compiler) isAggregate(call *pg.FuncCall) bool {
	return slices.ContainsFunc(c.overloads(call), func(f *catalog.Function) bool { return f.Aggregate })
}
