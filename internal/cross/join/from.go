package join

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// scan is one mention of a table, or of a view whose tables are all in one store.
type scan struct {
	index   int
	table   *catalog.Relation
	store   int
	only    bool
	name    string   // that the statement knows it by
	aliases []string // of its columns
	node    *pg.Node // its place in FROM

	used         map[*catalog.Column]bool
	whole        bool // the row is used as a value
	systemColumn string
	live         bool // its rows are written or locked, so the statement needs the table itself
	anonymous    bool // its rows are told apart by their values alone

	filters    []string                   // conditions on its row, t, that every row that matters meets
	settled    []*pg.Node                 // parts of the statement that every fetched row meets
	values     map[*catalog.Column]string // the one value that a filter leaves a column
	links      []link
	top        *top
	repeated   bool              // is in a subquery that may run for each outer row
	summary    bool              // table is a made-up one, with one row of totals
	summarized *catalog.Relation // the table of those totals

	within     *scan    // the sealed view whose owner reads it
	definition *pg.Node // its query, if it is a sealed view itself

	// Set when the fetches are planned.
	rows    float64 // an estimate
	drivers []*scan
	parents []*scan // its drivers, and those that a filter has replaced
	shipped bool    // the statement reads its fetched rows
	fetched bool
	keys    map[*catalog.Column]bool // that other fetches are narrowed by
	step    int
}

// inlined is a view whose query has taken its place.
type inlined struct {
	view   *catalog.Relation
	used   map[*catalog.Column]bool
	reader string // the role that needs the privilege to read it; empty for the caller
	runsAs string // the role that the caller must be, as row security applies to it
}

func (c *compiler) fromList(outer *scope, nodes []*pg.Node, all from) from {
	for _, n := range nodes {
		all = all.and(c.fromNode(outer, all, n))
	}
	return all
}

// fromNode reads one element of FROM. What is lateral in it can see left.
func (c *compiler) fromNode(outer *scope, left from, node *pg.Node) from {
	switch n := analyze.Unwrap(node).(type) {
	case *pg.RangeVar:
		return fromItem(c.relation(outer, node))
	case *pg.JoinExpr:
		return c.join(outer, left, n)
	case *pg.RangeSubselect:
		if n.Lateral {
			outer = outer.enter(left)
		}
		return fromItem(newItem(n.Alias.GetAliasname(), renamed(c.query(outer, n.Subquery, nil), n.Alias.GetColnames())))
	case *pg.RangeTableSample:
		c.fail(refusal(hintOneStore, "TABLESAMPLE cannot be used in a statement that spans stores"))
		return from{}
	case interface{ GetAlias() *pg.Alias }:
		c.expression(outer.enter(left), node)
		name := n.GetAlias().GetAliasname()
		if calls := find[*pg.FuncCall](node); name == "" && calls != nil {
			_, name = analyze.SplitName(calls[0].Funcname)
		}
		return fromItem(newItem(name, renamed(unknownColumns, n.GetAlias().GetColnames())))
	}
	c.fail(refusal(hintOneStore, "this kind of FROM item cannot be used in a statement that spans stores"))
	return from{}
}

func nameOf(n *pg.RangeVar) string { return cmp.Or(n.Alias.GetAliasname(), n.Relname) }

func (c *compiler) relation(s *scope, node *pg.Node) *item {
	n := node.GetRangeVar()
	if columns, ok := s.cte(n.Relname); ok && n.Schemaname == "" {
		return newItem(nameOf(n), renamed(columns, n.Alias.GetColnames()))
	}
	table := c.catalog.Lookup(c.path, n.Schemaname, n.Relname)
	if table == nil || table.System || table.Kind == catalog.Sequence {
		return newItem(nameOf(n), renamed(unknownColumns, n.Alias.GetColnames()))
	}
	plan := c.analyze("TABLE " + table.Qualified)
	if plan.MayWrite && !plan.Opaque || plan.Locks != nil {
		c.fail(refusal(hintOneStore, "%s writes or locks rows, so it cannot be read in a statement that spans stores", table))
	}
	stores := c.owners(plan.Reads)
	if len(stores) != 1 && table.Kind == catalog.View {
		return c.inline(s, node, table, plan.Reads)
	}
	if len(stores) != 1 {
		c.fail(refusal(hintOneStore, "reading %s needs tables of several stores: %s", table, names(plan.Reads)))
		return newItem(nameOf(n), unknownColumns)
	}
	return c.newScan(node, table, stores[0])
}

func (c *compiler) scanOf(node *pg.Node, table *catalog.Relation, store int) *scan {
	n := node.GetRangeVar()
	return &scan{
		table: table, store: store, only: !n.Inh, name: nameOf(n), node: node, within: c.within,
		used: map[*catalog.Column]bool{}, keys: map[*catalog.Column]bool{}, values: map[*catalog.Column]string{},
	}
}

func (c *compiler) add(s *scan) { s.index, c.scans = len(c.scans), append(c.scans, s) }

func (c *compiler) newScan(node *pg.Node, table *catalog.Relation, store int) *item {
	n, s := node.GetRangeVar(), c.scanOf(node, table, store)
	c.add(s)
	var columns []column
	for _, col := range table.Columns {
		o := origin{s, col}
		columns = append(columns, column{name: col.Name, source: &o, targets: []origin{o}, onUse: func() { s.used[col] = true }})
	}
	it := newItem(s.name, renamed(columns, n.Alias.GetColnames()))
	it.scan = s
	for _, col := range it.columns {
		s.aliases = append(s.aliases, col.name)
	}
	return it
}

// inline puts a view's query in its place.
func (c *compiler) inline(s *scope, node *pg.Node, view *catalog.Relation, reads []*catalog.Relation) *item {
	n := node.GetRangeVar()
	query, err := c.viewQuery(view)
	if slices.Contains(s.views, view) {
		err = refusal(hintOneStore, "view %s is defined in terms of itself", view)
	}
	if err != nil {
		c.fail(err)
		return newItem(nameOf(n), unknownColumns)
	}
	aliases := slices.Clone(n.Alias.GetColnames())
	for _, col := range view.Columns[len(aliases):] {
		aliases = append(aliases, pg.MakeStrNode(col.Name))
	}
	use := inlined{view: view, used: map[*catalog.Column]bool{}}
	if c.within != nil {
		use.reader = c.within.table.Owner
	}
	secured := slices.ContainsFunc(reads, func(r *catalog.Relation) bool { return r.RowSecurity })
	switch {
	case view.SecurityInvoker:
	case c.within != nil || view.Owner != c.Role && (secured || !c.readsAlike(view)):
		sealed, done := c.sealView(node, view, query)
		defer done()
		sealed.aliases, use.used = stringsOf(aliases), sealed.used
	case secured:
		use.runsAs = view.Owner
	}
	c.views = append(c.views, use)

	columns := renamed(c.query(&scope{views: append(slices.Clip(s.views), view)}, query, nil), aliases)[:len(aliases)]
	for i, col := range view.Columns {
		columns[i].onUse = func() { use.used[col] = true }
	}
	node.Node = subquery(query, &pg.Alias{Aliasname: nameOf(n), Colnames: aliases})
	it := newItem(nameOf(n), columns)
	it.view = view
	return it
}

func (c *compiler) join(outer *scope, lateral from, n *pg.JoinExpr) from {
	left := c.fromNode(outer, lateral, n.Larg)
	right := c.fromNode(outer, lateral.and(left), n.Rarg)
	joined := left.and(right)
	on := joined.reach
	switch n.Jointype {
	case pg.JoinType_JOIN_LEFT:
		on, joined.reach = right.reach, left.reach.with(right.reach, true)
	case pg.JoinType_JOIN_RIGHT:
		on, joined.reach = left.reach, right.reach.with(left.reach, true)
	case pg.JoinType_JOIN_FULL:
		on, joined.reach = nil, reach{}.with(joined.reach, true)
	}
	c.where(outer.enter(joined), n.Quals, on)

	using := stringsOf(n.UsingClause)
	for _, col := range left.columns {
		if n.IsNatural && indexOf(right.columns, col.name) >= 0 {
			using = append(using, col.name)
		}
	}
	if n.IsNatural && isOpen(joined.columns) {
		useAll(joined.columns)
		joined.columns = unknownColumns
	} else if using != nil {
		joined.columns = c.using(n.Jointype, using, left.columns, right.columns, on)
	}
	if n.JoinUsingAlias != nil {
		joined.items = append(joined.items, &item{name: n.JoinUsingAlias.Aliasname, columns: joined.columns[:len(using)]})
	}
	if n.Alias != nil {
		if n.Alias.Colnames != nil {
			useAll(joined.columns) // the aliases go by position
		}
		joined.columns = renamed(joined.columns, n.Alias.Colnames)
		joined.items = []*item{{name: n.Alias.Aliasname, columns: joined.columns}}
	}
	return joined
}

// using equates the named columns of a join's two sides, and returns the join's columns.
func (c *compiler) using(kind pg.JoinType, names []string, left, right []column, on reach) []column {
	var merged []column
	for _, name := range names {
		var l, r column
		l, left = take(left, name)
		r, right = take(right, name)
		c.equate(operandOf(l), operandOf(r), on)
		switch {
		case kind == pg.JoinType_JOIN_FULL || !sameType(l.source, r.source):
			merged = append(merged, column{name: name})
		case kind == pg.JoinType_JOIN_RIGHT:
			merged = append(merged, r)
		default:
			merged = append(merged, l)
		}
	}
	return slices.Concat(merged, left, right)
}

// take removes the named column from a list.
func take(columns []column, name string) (column, []column) {
	i := indexOf(columns, name)
	if i < 0 {
		useAll(columns)
		return column{name: name}, append(slices.Clone(unknownColumns), columns...)
	}
	columns[i].use()
	return columns[i], slices.Concat(columns[:i], columns[i+1:])
}

func sameType(a, b *origin) bool {
	return a != nil && b != nil && a.column.TypeOID == b.column.TypeOID && a.column.Collation == b.column.Collation
}
