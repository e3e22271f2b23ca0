package join

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// grouping is a select with its names and result columns.
type grouping struct {
	scope   *scope
	stmt    *pg.SelectStmt
	columns []column
}

// spellOut adds to GROUP BY the columns that follow from a grouped primary key, because fetched rows have no key. It leaves
// out those of grouping sets, which would then be in every set.
func (c *compiler) spellOut(g grouping) {
	always, ever := g.keys(g.stmt.GroupClause)
	for _, it := range g.scope.reach.items() {
		s := it.scan
		if s == nil || !s.shipped || s.table.PrimaryKey == nil ||
			!every(s.table.PrimaryKey, func(col *catalog.Column) bool { return slices.Contains(always, origin{s, col}) }) {
			continue
		}
		visible := g.showing(it)
		named := c.unaggregated(g, visible.name)
		for _, shown := range visible.columns {
			if shown.item != it {
				continue
			}
			col := shown.source.column
			if !s.used[col] || slices.Contains(ever, origin{s, col}) || !named[shown.name] && !named[""] {
				continue
			}
			if base(col).TypeOID == pgtype.JSONOID || base(col).TypeOID == pgtype.XMLOID || col.Category == geometric {
				c.fail(refusal(unsupported.Grouping, "Take the column from a join on the grouped result.",
					"column %s of %s has no equality, so it cannot be selected by a GROUP BY that spans stores", col.Quoted, s.table))
			}
			if s.table.Kind == catalog.Table && s.table.Children != nil && !s.only {
				c.fail(refusal(unsupported.Grouping, "Add it to GROUP BY.", "the primary key of %s does not cover its heirs, so column %s cannot be selected by a GROUP BY that spans stores", s.table, col.Quoted))
			}
			if namesakes := slices.DeleteFunc(slices.Clone(visible.columns), func(other column) bool { return other.name != shown.name }); len(namesakes) == 1 {
				g.stmt.GroupClause = append(g.stmt.GroupClause, columnRef(visible.name, shown.name))
			}
		}
		if s.whole && visible == it && (named[s.name] || named[""]) {
			row := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(s.name), pg.MakeAStarNode()}, 0)
			g.stmt.GroupClause = append(g.stmt.GroupClause, row)
		}
	}
}

// showing returns an item, or the join whose alias hides it.
func (g grouping) showing(it *item) *item {
	i := slices.IndexFunc(g.scope.items, func(other *item) bool {
		return slices.ContainsFunc(other.columns, func(col column) bool { return col.item == it })
	})
	if i < 0 || slices.Contains(g.scope.items, it) {
		return it
	}
	return g.scope.items[i]
}

// geometric is the category of point and its kin.
const geometric = "G"

// keys returns the plain columns that are in every grouping set of a list, and those that are in any.
func (g grouping) keys(list []*pg.Node) (always, ever []origin) {
	for _, key := range list {
		sure, some := g.key(key)
		always, ever = append(always, sure...), append(ever, some...)
	}
	return always, ever
}

func (g grouping) key(key *pg.Node) (always, ever []origin) {
	if row := key.GetRowExpr(); row.GetRowFormat() == pg.CoercionForm_COERCE_IMPLICIT_CAST {
		return g.keys(row.Args)
	}
	if set := key.GetGroupingSet(); set != nil {
		_, ever = g.keys(set.Content)
		if set.Kind == pg.GroupingSetKind_GROUPING_SET_SETS {
			always = slices.Clone(ever)
			for _, one := range set.Content {
				sure, _ := g.key(one)
				always = slices.DeleteFunc(always, func(o origin) bool { return !slices.Contains(sure, o) })
			}
		}
		return always, ever
	}
	col := resultColumn(g.scope, key, g.columns)
	if i := indexOf(g.scope.columns, bareName(key)); i >= 0 && bareName(key) != "" {
		col = g.scope.columns[i]
	}
	if col.item == nil || col.item.scan == nil {
		return nil, nil
	}
	return []origin{*col.source}, []origin{*col.source}
}

// unaggregated returns the names that a select may use of a table after grouping, with "" for *.
func (c *compiler) unaggregated(g grouping, table string) map[string]bool {
	n, named := g.stmt, map[string]bool{}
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
				for i := 0; n.AggWithinGroup && i < len(n.Args); i++ { // its direct arguments are evaluated for the group
					visit(n.Args[i], nested)
				}
				return
			}
		}
		analyze.Children(m, func(child proto.Message) { visit(child, nested) })
	}
	keys := slices.DeleteFunc(slices.Concat(n.SortClause, n.DistinctClause), func(key *pg.Node) bool { // that name a result
		name := bareName(cmp.Or(key.GetSortBy().GetNode(), key))
		return name != "" && indexOf(g.columns, name) >= 0
	})
	for _, node := range slices.Concat(n.TargetList, keys, n.WindowClause, conjuncts(n.HavingClause)) {
		visit(node, false)
	}
	return named
}

// refuseAggregateAsField refuses t.count for count(t), which nothing else here would take for an aggregate.
func (c *compiler) refuseAggregateAsField(s *scope, ref *pg.ColumnRef) {
	table, name := analyze.SplitName(ref.Fields)
	if table == "" || name == "" {
		return
	}
	it := s.item(table)
	if it != nil && !isOpen(it.columns) && indexOf(it.columns, name) < 0 &&
		slices.ContainsFunc(c.catalog.Functions(c.path, "", name), func(f *catalog.Function) bool { return f.Aggregate }) {
		c.fail(refusal(unsupported.Syntax, "Write it as a call.", "aggregate %s is written as a field of %s", name, table))
	}
}

func (c *compiler) isAggregate(call *pg.FuncCall) bool {
	return slices.ContainsFunc(c.overloads(call), func(f *catalog.Function) bool { return f.Aggregate })
}
