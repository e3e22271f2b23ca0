package join

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// query reads a statement or subquery, and returns its columns. If it must have a row for the query around it to keep
// one, then outside is what that query can discard.
func (c *compiler) query(s *scope, node *pg.Node, outside reach) []column {
	switch n := analyze.Unwrap(node).(type) {
	case *pg.SelectStmt:
		return c.selectStmt(s, n, outside)
	case *pg.InsertStmt:
		s = c.with(s, n.WithClause, n)
		if n.SelectStmt != nil {
			c.query(s, n.SelectStmt, nil)
		}
		s = s.enter(c.written(n.Relation))
		c.expression(s.enter(fromItem(newItem("excluded", unknownColumns))), n.OnConflictClause)
		c.targetList(s, n.ReturningList)
	case *pg.UpdateStmt:
		s, target := c.modify(c.with(s, n.WithClause, n), n.Relation, n.FromClause, &n.WhereClause, n.ReturningList)
		c.expressions(s, n.TargetList)
		return returned(target, n.ReturningList, n.TargetList)
	case *pg.DeleteStmt:
		_, target := c.modify(c.with(s, n.WithClause, n), n.Relation, n.UsingClause, &n.WhereClause, n.ReturningList)
		return returned(target, n.ReturningList, nil)
	case *pg.MergeStmt:
		c.merge(c.with(s, n.WithClause, n), n)
	default:
		c.fail(refusal(unsupported.StoredCode, hintOneStore, "this kind of statement cannot use tables of several stores: %s", names(c.tables())))
	}
	return unknownColumns
}

func (c *compiler) with(s *scope, with *pg.WithClause, owner proto.Message) *scope {
	if with == nil {
		return s
	}
	mentions := map[string]int{}
	analyze.Walk(owner, func(m proto.Message) bool {
		if n, ok := m.(*pg.RangeVar); ok && n.Schemaname == "" {
			mentions[n.Relname]++
		}
		return true
	})
	s = s.enter(from{})
	s.ctes = map[string][]column{}
	for _, node := range with.Ctes {
		if with.Recursive {
			s.ctes[node.GetCommonTableExpr().Ctename] = unknownColumns
		}
	}
	unplanned := c.unplanned(with, mentions)
	for _, node := range with.Ctes {
		cte := node.GetCommonTableExpr()
		if slices.Contains(unplanned, cte.Ctequery) {
			cte.Ctequery, cte.Aliascolnames = selectOf(nil, nil), nil
		}
		columns := renamed(c.query(s, cte.Ctequery, nil), cte.Aliascolnames)
		if mentions[cte.Ctename] > 1 || c.volatile(cte.Ctequery) {
			withoutTargets(columns)
		}
		if cte.Ctematerialized == pg.CTEMaterialize_CTEMaterializeAlways {
			fence(columns)
		}
		if !with.Recursive {
			s.ctes[cte.Ctename] = columns
		}
	}
	return s
}

// unplanned returns the queries in a WITH that PostgreSQL neither plans nor asks a privilege for: those that nothing names,
// and those that it would put in line in one of these.
func (c *compiler) unplanned(with *pg.WithClause, mentions map[string]int) (queries []*pg.Node) {
	for _, node := range slices.Backward(with.Ctes) {
		cte := node.GetCommonTableExpr()
		names := func(n *pg.RangeVar) bool { return n.Schemaname == "" && n.Relname == cte.Ctename }
		if cte.Ctequery.GetSelectStmt() != nil && (mentions[cte.Ctename] == 0 || mentions[cte.Ctename] == 1 && contains(names, queries...) &&
			cte.Ctematerialized != pg.CTEMaterialize_CTEMaterializeAlways && !c.volatile(cte.Ctequery) && !contains(locksRows, cte.Ctequery)) {
			queries = append(queries, cte.Ctequery)
		}
	}
	return queries
}

func withoutTargets(columns []column) {
	for i := range columns {
		columns[i].targets = nil
	}
}

// fence lets only plain comparisons through to the columns' targets. Anything else could fail on a row that their query hides.
func fence(columns []column) {
	for i := range columns {
		columns[i].grouped = true
	}
}

// written is the target of a write, with values that no scan has seen.
func (c *compiler) written(n *pg.RangeVar) from {
	return fromItem(c.named(newItem(nameOf(n), unknownColumns), n))
}

// target reads the table whose rows a statement changes.
func (c *compiler) target(n *pg.RangeVar) *item {
	node := &pg.Node{Node: &pg.Node_RangeVar{RangeVar: n}}
	it := c.relation(&scope{}, node)
	if node.GetRangeVar() == nil {
		c.fail(refusal(unsupported.ThroughView, hintOneStore, "view %s spans stores, so it cannot be written", n.Relname))
	}
	if it.scan != nil {
		it.scan.live, c.targets = true, append(c.targets, it.scan)
	}
	return it
}

// modify reads an UPDATE or DELETE, and returns the scope of its old rows, and its target.
func (c *compiler) modify(s *scope, target *pg.RangeVar, others []*pg.Node, where **pg.Node, returning []*pg.Node) (*scope, *item) {
	it := c.target(target)
	rest := c.fromList(s, others, from{})
	all := s.enter(fromItem(it).and(rest))
	c.distinctNames(all.from)
	c.where(all, *where, all.reach)
	c.targetList(s.enter(c.written(target).and(rest)), returning)
	if it.scan != nil {
		c.rechecks = append(c.rechecks, recheck{live: []*scan{it.scan}, from: append([]*pg.Node{it.scan.node}, others...), where: where})
	}
	return all, it
}

func (c *compiler) merge(s *scope, n *pg.MergeStmt) {
	source := c.fromList(s, []*pg.Node{n.SourceRelation}, from{})
	if c.distinctNames(c.written(n.Relation).and(source)); c.Cut == nil {
		c.expression(s.enter(c.written(n.Relation).and(source)), n.JoinCondition)
	} else if it := c.target(n.Relation); it.scan != nil {
		it.scan.merged = true
		matched := s.enter(fromItem(it).and(source))
		c.where(matched, n.JoinCondition, reach{it: false})
		for _, when := range n.MergeWhenClauses {
			for _, ref := range find[*pg.ColumnRef](when.GetMergeWhenClause().Condition) {
				matched.resolve(ref)
			}
		}
		c.rechecks = append(c.rechecks, recheck{live: []*scan{it.scan}, where: &n.JoinCondition, merge: true})
	}
	both := s.enter(c.written(n.Relation).and(source))
	c.targetList(both, n.ReturningList)
	for _, when := range n.MergeWhenClauses {
		if when.GetMergeWhenClause().MatchKind != pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE {
			c.expression(both, when)
		} else if c.expression(s.enter(c.written(n.Relation)), when); c.Cut != nil { // such a clause cannot see the source
			c.fail(refusal(unsupported.Merge, hintRepeatable, "MERGE with NOT MATCHED BY SOURCE cannot span stores under READ COMMITTED"))
		}
	}
}

func (c *compiler) selectStmt(outer *scope, n *pg.SelectStmt, outside reach) []column {
	border := outer.enter(from{})
	outer = c.with(border, n.WithClause, n)
	c.expressions(outer, []*pg.Node{n.LimitCount, n.LimitOffset})
	var columns []column
	switch {
	case n.Op != pg.SetOperation_SETOP_NONE:
		columns = combined(c.selectStmt(outer, n.Larg, nil), c.selectStmt(outer, n.Rarg, nil))
		c.limitArms(n, columns)
	case n.ValuesLists != nil:
		c.expressions(outer, n.ValuesLists)
		c.expressions(outer.enter(from{columns: unknownColumns}), n.SortClause)
		return c.valuesColumns(n)
	default:
		columns = c.plainSelect(border, outer, n, outside)
	}
	if n.LimitCount != nil || n.LimitOffset != nil || contains(locksRows, &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: n}}) {
		withoutTargets(columns)
	}
	for i := range columns {
		columns[i].sorted = columns[i].sorted || n.SortClause != nil
	}
	return columns
}

func locksRows(n *pg.SelectStmt) bool { return n.LockingClause != nil }

func (c *compiler) valuesColumns(n *pg.SelectStmt) []column {
	var values []*pg.Node
	for _, row := range n.ValuesLists {
		values = append(values, row.GetList().Items...)
	}
	if find[*pg.A_Star](values...) != nil {
		return unknownColumns
	}
	columns := make([]column, len(n.ValuesLists[0].GetList().Items))
	for i := range columns {
		columns[i].name = fmt.Sprint("column", i+1)
	}
	return c.listed(&pg.SelectStmt{ValuesLists: n.ValuesLists, Op: n.Op, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}, values, columns)
}

// combined returns the columns of a set operation.
func combined(left, right []column) []column {
	columns := make([]column, len(left))
	aligned := !hasMany(left) && !hasMany(right)
	for i, l := range left {
		columns[i] = column{name: l.name, many: l.many, grouped: true, sorted: l.sorted || isSorted(right)}
		if aligned && l.targets != nil && right[i].targets != nil && sameType(&l.targets[0], &right[i].targets[0]) {
			columns[i].targets = slices.Concat(l.targets, right[i].targets)
		}
	}
	return columns
}

// plainSelect reads a select without set operations. Border is the scope between it and the query around it.
func (c *compiler) plainSelect(border, outer *scope, n *pg.SelectStmt, outside reach) []column {
	s := outer.enter(c.fromList(outer, n.FromClause, from{}))
	results := slices.Concat(n.TargetList, n.SortClause, n.DistinctClause)
	discards := s.reach
	if n.GroupClause == nil && n.HavingClause == nil && !c.aggregates(results) {
		discards = discards.with(outside, true)
	}
	filtered := c.where(s, n.WhereClause, discards)
	columns := c.targetList(s, n.TargetList)
	c.expressions(s, slices.Concat(n.GroupClause, n.WindowClause, []*pg.Node{n.HavingClause}))
	for _, node := range slices.Concat(n.SortClause, n.DistinctClause) {
		if node.GetSortBy() != nil {
			node = node.GetSortBy().Node
		}
		if name := bareName(node); name == "" || indexOf(columns, name) < 0 {
			c.expression(s, node)
		}
	}
	c.lock(s, n)
	c.groupings = append(c.groupings, grouping{s, n, columns})

	// In these, a row's values depend on rows with other values.
	if contains(func(a *pg.JsonAggConstructor) bool { return a.Over != nil }, results...) || find[*pg.GroupingSet](n.GroupClause...) != nil || c.volatile(results...) {
		columns = exported(s, n, columns)
		withoutTargets(columns)
		return columns
	}
	if partitions := partitionsOf(s, n, results, columns); partitions != nil {
		return keepPartitions(exported(s, n, columns), partitions)
	}
	if n.FromClause == nil {
		return c.listedTargets(n, exported(s, n, columns))
	}
	if c.pages == nil {
		c.pages = map[*pg.SelectStmt]page{}
	}
	c.pages[n] = page{scope: s, filtering: filtered, stmt: n, columns: columns, correlated: border.correlated}
	if !c.Careful || !isFallible(n.WhereClause) { // to tell whether a top is enough takes the whole condition
		c.limit(c.pages[n])
	}
	c.summarize(s, n, columns, filtered)
	return exported(s, n, columns)
}

// listedTargets is listed for a select without FROM.
func (c *compiler) listedTargets(n *pg.SelectStmt, columns []column) []column {
	var values []*pg.Node
	for _, target := range n.TargetList {
		values = append(values, target.GetResTarget().Val)
	}
	plain := selectOf(nil, nil).GetSelectStmt()
	plain.TargetList = n.TargetList
	return c.listed(plain, values, columns)
}

// exported returns a select's columns as the query around it sees them.
func exported(s *scope, n *pg.SelectStmt, columns []column) []column {
	columns = slices.Clone(columns)
	for i := range columns {
		col := &columns[i]
		nullable, own := s.reach[col.item]
		if !own {
			col.targets = nil
		}
		col.nullable = col.nullable || nullable
		col.grouped = col.grouped || n.GroupClause != nil || n.DistinctClause != nil
		col.item, col.onUse, col.sorted = nil, nil, isSorted(s.columns)
	}
	return columns
}

func (c *compiler) targetList(s *scope, list []*pg.Node) (columns []column) {
	for _, node := range list {
		target := node.GetResTarget()
		col := column{name: target.Name}
		ref, steps := target.Val.GetColumnRef(), target.Val.GetAIndirection().GetIndirection()
		switch {
		case ref != nil && ref.Fields[len(ref.Fields)-1].GetAStar() != nil:
			c.shorten(s, ref)
			columns = append(columns, s.expand(ref)...)
			continue
		case ref != nil:
			c.shorten(s, ref)
			c.refuseAggregateAsField(s, ref)
			if col = s.resolve(ref); target.Name != "" {
				col.name = target.Name
			} else {
				_, col.name = analyze.SplitName(ref.Fields)
			}
			c.keepRowType(s, target, col.name)
		default:
			col.many = steps != nil && steps[len(steps)-1].GetAStar() != nil
			c.expression(s, target.Val)
			col.derive(s, target.Val, false)
		}
		columns = append(columns, col)
	}
	return columns
}

// keepRowType gives a result that is a whole row of a view the view's type, which its query's rows do not have.
func (c *compiler) keepRowType(s *scope, target *pg.ResTarget, as string) {
	name := bareName(target.Val)
	it := s.item(name)
	if name == "" || it == nil || it.view == nil {
		return
	}
	for level := s; level != nil; level = level.outer {
		if indexOf(level.columns, name) >= 0 || isOpen(level.columns) {
			return // it is a column, or may be
		}
	}
	row, err := analyze.ParseExpression(fmt.Sprintf("CASE WHEN pg_catalog.num_nulls(%s) = 0 THEN %[1]s::%s END", quote(name), it.view.Qualified))
	c.fail(err)
	target.Val, target.Name = row, as
}

func (c *compiler) expressions(s *scope, nodes []*pg.Node) {
	for _, n := range nodes {
		c.expression(s, n)
	}
}

func (c *compiler) expression(s *scope, root proto.Message) {
	analyze.Walk(root, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.ColumnRef:
			c.shorten(s, n)
			s.resolve(n)
			c.refuseAggregateAsField(s, n)
		case *pg.SubLink:
			c.expression(s, n.Testexpr)
			first := len(c.scans)
			c.subLink(s, n, nil)
			for _, inner := range c.scans[first:] {
				inner.repeated = inner.links != nil
			}
		case *pg.MultiAssignRef: // each of its columns has a copy of the source, which must change as one
			if n.Colno == 1 {
				c.expression(s, n.Source)
				c.assigned = n.Source
			}
			n.Source = c.assigned
		case *pg.FuncCall:
			c.noteInspection(s, c.overloads(n), n.Args...)
			return true
		case *pg.A_Expr:
			_, op := analyze.SplitName(n.Name)
			c.noteInspection(s, c.catalog.Operators(op), n.Lexpr, n.Rexpr)
			return true
		case *pg.JsonArrayQueryConstructor:
			c.query(s, n.Query, nil)
		default:
			return true
		}
		return false
	})
}

func (c *compiler) subLink(s *scope, n *pg.SubLink, outside reach) []column {
	if c.tested == nil {
		c.tested = map[*pg.SelectStmt]pg.SubLinkType{}
	}
	c.tested[n.Subselect.GetSelectStmt()] = n.SubLinkType
	return c.query(s, n.Subselect, outside)
}

// lock notes the tables that FOR UPDATE and its like apply to.
func (c *compiler) lock(s *scope, n *pg.SelectStmt) {
	var locked []*scan
	for it := range s.reach {
		named := slices.ContainsFunc(n.LockingClause, func(clause *pg.Node) bool {
			rels := clause.GetLockingClause().LockedRels
			return rels == nil || contains(func(r *pg.RangeVar) bool { return r.Relname == it.name }, rels...)
		})
		switch {
		case !named:
		case it.scan != nil:
			it.scan.live = true
			locked = append(locked, it.scan)
		case contains(func(sub *pg.RangeSubselect) bool { return sub.Alias.GetAliasname() == it.name }, n.FromClause...):
			c.fail(refusal(unsupported.ThroughView, "Lock the tables by name, with FOR UPDATE OF.",
				"the rows of subquery or view %q cannot be locked in a statement that spans stores", it.name))
		}
	}
	if locked != nil {
		slices.SortFunc(locked, func(a, b *scan) int { return a.index - b.index })
		c.rechecks = append(c.rechecks, recheck{live: locked, from: n.FromClause, where: &n.WhereClause})
	}
}

func (c *compiler) overloads(call *pg.FuncCall) []*catalog.Function {
	schema, name := analyze.SplitName(call.Funcname)
	return c.catalog.Functions(c.path, schema, name)
}

// calls says whether the trees may call a function that passes the test.
func (c *compiler) calls(test func(*catalog.Function) bool, trees ...*pg.Node) bool {
	return contains(func(call *pg.FuncCall) bool {
		overloads := c.overloads(call)
		return overloads == nil || slices.ContainsFunc(overloads, test)
	}, trees...)
}

func (c *compiler) volatile(trees ...*pg.Node) bool {
	isVolatile := func(f *catalog.Function) bool { return f.Volatile }
	return c.calls(isVolatile, trees...) || c.operates(isVolatile, trees...)
}

// operates says whether the trees may use an operator or cast that is not built in, and whose function passes the test.
func (c *compiler) operates(test func(*catalog.Function) bool, trees ...*pg.Node) bool {
	passes := func(op string) bool { return slices.ContainsFunc(c.catalog.Operators(op), test) }
	return passes(catalog.Conversions) && find[*pg.TypeCast](trees...) != nil || contains(func(e *pg.A_Expr) bool {
		_, op := analyze.SplitName(e.Name)
		return passes(op)
	}, trees...)
}

func (c *compiler) aggregates(trees []*pg.Node) bool {
	return c.calls(func(f *catalog.Function) bool { return f.Aggregate }, trees...) ||
		find[*pg.JsonAggConstructor](trees...) != nil
}
