package join

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/base/stack"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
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
	item    *item

	used         map[*catalog.Column]bool
	whole        bool // the row is used as a value
	systemColumn string
	inspectedBy  string   // a function that tells how its values are stored
	readable     []string // its columns that the caller may read, if it is live
	live         bool     // its rows are written or locked, so the statement needs the table itself
	domains      bool     // the statement could tell a domain from its base type
	ownCasts     bool     // the application has casts, of which one could be from text
	unrounded    bool     // its times may be finer than their columns' precision
	anonymous    bool     // its rows are told apart by their values alone
	merged       bool     // it is the target of a MERGE
	placed       bool     // it is live, and its fetch returns where each row is
	fenced       bool     // it is in a security_barrier view

	underlying []underlying // if it is live and not placed

	filters    []string                   // conditions on its row, t, that every row that matters meets
	settled    []*pg.Node                 // parts of the statement that every fetched row meets
	fragile    []*pg.Node                 // see noteFragile
	values     map[*catalog.Column]string // the one value that a filter leaves a column
	void       bool                       // a filter is false
	links      []link
	top        *top
	repeated   bool              // is in a subquery that may run for each outer row
	summary    bool              // table is a made-up one, with one row of totals
	summarized *catalog.Relation // the table of those totals

	within     *scan    // the sealed view whose owner reads it
	definition *pg.Node // its query, if it is a sealed view itself
	asOwner    bool     // and only its owner can parse that
	private    []string // the schemas that its reader may not use

	// Set when the fetches are planned.
	rows, cost float64 // estimates
	fanOuts    map[*scan]*fanOut
	drivers    []*scan
	parents    []*scan // the earlier scans that it is linked to
	shipped    bool    // the statement reads its fetched rows
	fetched    bool
	keys       map[*catalog.Column]bool // that other fetches are narrowed by
	step       int
}

// real returns the table whose rows, or their totals, are fetched.
func (s *scan) real() *catalog.Relation { return cmp.Or(s.summarized, s.table) }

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
	c.distinctNames(all)
	return all
}

// fromNode reads one element of FROM. What is lateral in it can see left.
func (c *compiler) fromNode(outer *scope, left from, node *pg.Node) from {
	if n := node.GetJoinExpr(); n != nil {
		return c.join(outer, left, n)
	}
	first := len(c.scans)
	it := c.fromItem(outer, left, node)
	c.items++
	it.scans, it.place = slices.Clone(c.scans[first:]), c.items
	return fromItem(it)
}

func (c *compiler) fromItem(outer *scope, left from, node *pg.Node) *item {
	switch n := analyze.Unwrap(node).(type) {
	case *pg.RangeVar:
		return c.relation(outer, node)
	case *pg.RangeSubselect:
		if n.Lateral {
			outer = outer.enter(left)
		}
		return newItem(n.Alias.GetAliasname(), renamed(c.query(outer, n.Subquery, nil), n.Alias.GetColnames()))
	case *pg.RangeTableSample:
		c.fail(refusal(unsupported.Storage, hintOneStore, "TABLESAMPLE cannot be used in a statement that spans stores"))
		return newItem("", nil)
	case interface{ GetAlias() *pg.Alias }:
		c.expression(outer.enter(left), node)
		name := n.GetAlias().GetAliasname()
		if calls := find[*pg.FuncCall](node); name == "" && calls != nil {
			_, name = analyze.SplitName(calls[0].Funcname)
		}
		return newItem(name, c.functionColumns(outer.enter(left), node, n.GetAlias()))
	}
	c.fail(refusal(unsupported.Syntax, hintOneStore, "this kind of FROM item cannot be used in a statement that spans stores"))
	return newItem("", nil)
}

// functionColumns returns the columns of a function in FROM, as far as they are known.
func (c *compiler) functionColumns(s *scope, node *pg.Node, alias *pg.Alias) []column {
	var calls []*pg.Node
	for _, f := range node.GetRangeFunction().GetFunctions() {
		calls = append(calls, f.GetList().Items[0])
	}
	names := alias.GetColnames()
	if len(calls) != 1 || calls[0].GetFuncCall() == nil {
		return renamed(unknownColumns, names)
	}
	call := calls[0].GetFuncCall()
	_, name := analyze.SplitName(call.Funcname)
	builtIn := every(c.overloads(call), func(f *catalog.Function) bool { return f.Builtin })
	var first column
	if name == "unnest" && builtIn && len(call.Args) == 1 && call.Args[0].GetColumnRef() != nil {
		first.derive(s, call.Args[0], true)
	}
	switch {
	case names != nil:
	case alias != nil && name == "unnest" && len(call.Args) == 1 && (isPlainArray(call.Args[0]) || first.derived != nil):
		names = []*pg.Node{pg.MakeStrNode(alias.Aliasname)} // it has one column, which the alias names
	case builtIn && strings.HasPrefix(name, "json") && slices.Contains(listers, name):
		names = []*pg.Node{pg.MakeStrNode("value")}
	}
	columns := renamed(unknownColumns, names)
	if names != nil {
		columns[0].derived, columns[0].via = first.derived, first.via
	}
	all := selectOf([]*pg.Node{node}, nil).GetSelectStmt()
	all.TargetList = []*pg.Node{pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, 0), 0)}
	return c.listed(all, calls, columns)
}

// isPlainArray says whether an array surely has no rows in it.
func isPlainArray(n *pg.Node) bool {
	if cast := n.GetTypeCast(); cast != nil {
		_, name := analyze.SplitName(cast.TypeName.Names)
		return isCarrier(name)
	}
	return n.GetAArrayExpr() != nil && every(n.GetAArrayExpr().Elements, func(e *pg.Node) bool { return e.GetAConst() != nil })
}

func nameOf(n *pg.RangeVar) string { return cmp.Or(n.Alias.GetAliasname(), n.Relname) }

func (c *compiler) relation(s *scope, node *pg.Node) *item {
	n := node.GetRangeVar()
	if columns, ok := s.cte(n.Relname); ok && n.Schemaname == "" {
		it := newItem(nameOf(n), renamed(columns, n.Alias.GetColnames()))
		for i, col := range it.columns {
			it.columns[i].via = append(slices.Clip(col.via), c.items)
		}
		return it
	}
	return c.named(c.stored(s, node), n)
}

// stored reads a table or view.
func (c *compiler) stored(s *scope, node *pg.Node) *item {
	n := node.GetRangeVar()
	table := c.catalog.Lookup(c.path, n.Schemaname, n.Relname)
	if table == nil {
		c.checks = append(c.checks, wire.Text(`SELECT cleave.require_no_temporary_view($1)`, n.Relname))
	}
	if table == nil || table.System || table.Kind == catalog.Sequence {
		return newItem(nameOf(n), renamed(unknownColumns, n.Alias.GetColnames()))
	}
	plan := c.analyze("TABLE " + table.Qualified)
	if plan.MayWrite && !plan.Opaque || plan.Locks != nil {
		c.fail(refusal(unsupported.ThroughView, hintOneStore, "%s writes or locks rows, so it cannot be read in a statement that spans stores", table))
	}
	stores := c.owners(plan.Reads)
	if len(stores) != 1 && table.Kind == catalog.View {
		return c.inline(s, node, table, plan.Reads)
	}
	if len(stores) != 1 {
		c.fail(refusal(unsupported.StoredCode, hintOneStore, "reading %s needs tables of several stores: %s", table, names(plan.Reads)))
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
	it.scan, it.scans, s.item = s, []*scan{s}, it
	for _, col := range it.columns {
		s.aliases = append(s.aliases, col.name)
	}
	return it
}

// hasRowSecurity looks at a table's partitions too, for which it stands in a plan.
func hasRowSecurity(table *catalog.Relation) bool {
	return table.RowSecurity || slices.ContainsFunc(table.Children, hasRowSecurity)
}

// inline puts a view's query in its place. That means the same only if the caller reads its tables as its owner does, so any other
// view is sealed: see owner.go.
func (c *compiler) inline(s *scope, node *pg.Node, view *catalog.Relation, reads []*catalog.Relation) *item {
	n := node.GetRangeVar()
	query, err := c.viewQuery(view)
	if slices.Contains(s.views, view) {
		err = refusal(unsupported.Syntax, hintOneStore, "view %s is defined in terms of itself", view)
	} else if stack.IsDeep() {
		err = analyze.ErrStackDepth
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
	secured := slices.ContainsFunc(reads, hasRowSecurity)
	first, private := len(c.scans), view.Owner != c.Role && c.namesPrivate(view)
	switch {
	case view.SecurityInvoker && private && c.within == nil:
		c.fail(refusal(unsupported.View, "Grant USAGE on that schema, or keep the view's tables in one store.",
			"security_invoker view %s spans stores, and uses a schema that the caller may not", view))
	case view.SecurityInvoker:
	case c.within != nil || view.Owner != c.Role && (secured || private || !c.askOfView(readsAlikeQuery(view), true)):
		sealed, done := c.sealView(node, view, query)
		if sealed.asOwner = private; private {
			c.checks = append(c.checks, wire.Text(`SELECT cleave.require_execute(cleave.relation($1, $2))`, view.Schema, view.Name))
		}
		defer done()
		sealed.aliases, use.used = stringsOf(aliases), sealed.used
	case secured:
		use.runsAs = view.Owner
	case view.Owner != c.Role:
		c.alike = append(c.alike, readsAlikeQuery(view))
	}
	c.views = append(c.views, use)

	columns := renamed(c.query(&scope{views: append(slices.Clip(s.views), view)}, query, nil), aliases)[:len(aliases)]
	for i, col := range view.Columns {
		columns[i].onUse = func() { use.used[col] = true }
	}
	if c.within == nil {
		c.checkImpliedOperators(view, query, c.scans[first:], c.path)
	}
	if view.SecurityBarrier {
		barrier(query, columns, c.scans[first:])
	}
	node.Node = subquery(query, &pg.Alias{Aliasname: nameOf(n), Colnames: aliases})
	it := newItem(nameOf(n), columns)
	it.view = view
	return it
}

// barrier keeps the conditions around a view's query out of it. Its tables are fetched, since that keeps them from the indexes too.
func barrier(query *pg.Node, columns []column, scans []*scan) {
	fence(columns)
	for _, s := range scans {
		s.fenced = true
	}
	if n := query.GetSelectStmt(); n.LimitOffset == nil && n.LimitCount == nil {
		n.LimitOffset, n.LimitOption = pg.MakeAConstIntNode(0, 0), pg.LimitOption_LIMIT_OPTION_COUNT
	}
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
	s := outer.enter(left.and(right))
	c.distinctNames(s.from)
	c.where(s, n.Quals, on)

	using := stringsOf(n.UsingClause)
	for _, col := range left.columns {
		if n.IsNatural && indexOf(right.columns, col.name) >= 0 {
			using = append(using, col.name)
		}
	}
	var pairs [][2]column
	if n.IsNatural && isOpen(joined.columns) {
		useAll(joined.columns)
		joined.columns = unknownColumns
	} else if using != nil {
		joined.columns, pairs = merged(n.Jointype, using, left.columns, right.columns)
	}
	c.equateAll(pairs, on)
	made := &outerJoin{narrow: func(side reach) {
		c.narrow(s, conjuncts(n.Quals), side)
		c.equateAll(pairs, side)
	}}
	if n.Jointype == pg.JoinType_JOIN_LEFT || n.Jointype == pg.JoinType_JOIN_FULL {
		made.await(right.reach, left.reach)
	}
	if n.Jointype == pg.JoinType_JOIN_RIGHT || n.Jointype == pg.JoinType_JOIN_FULL {
		made.await(left.reach, right.reach)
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

// equateAll applies the equalities of USING.
func (c *compiler) equateAll(pairs [][2]column, r reach) {
	if !c.isStrict("=") {
		return
	}
	for _, pair := range pairs {
		c.equate(operandOf(pair[0]), operandOf(pair[1]), r)
		for _, col := range pair {
			if _, reached := r[col.item]; reached {
				col.item.require()
			}
		}
	}
}

// merged returns the columns of a join with USING, and the pairs that it equates.
func merged(kind pg.JoinType, names []string, left, right []column) (columns []column, pairs [][2]column) {
	for _, name := range names {
		var l, r column
		l, left = take(left, name)
		r, right = take(right, name)
		pairs = append(pairs, [2]column{l, r})
		col := l
		if kind == pg.JoinType_JOIN_RIGHT {
			col = r
		}
		switch {
		case kind == pg.JoinType_JOIN_FULL || l.source == nil || r.source == nil:
			col = column{name: name}
		case sameType(l.source, r.source):
		case familyOf(l.source.column) != "" && familyOf(l.source.column) == familyOf(r.source.column):
			col.grouped = true // it compares as its target does, and may compute otherwise
		default:
			col = column{name: name}
		}
		columns = append(columns, col)
	}
	return slices.Concat(columns, left, right), pairs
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
