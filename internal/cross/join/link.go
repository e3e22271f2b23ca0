package join

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// link says that a scan's row, t, matters only if some row of another scan, k, meets a condition with it.
type link struct {
	from      *scan
	via       []int             // as in its keys
	keys      []*catalog.Column // of k
	to        *catalog.Column   // of t, if the condition is an equality with one key
	condition string
	exact     bool            // the condition is the equality of a unique index
	orNull    *catalog.Column // of t, if a NULL there or in the key does in place of the condition, which is their equality
}

// addLink says whether it has. All the links from one scan are tested on one of its rows, so they must be about the same.
func (s *scan) addLink(l link) bool {
	if slices.ContainsFunc(s.links, func(other link) bool { return other.from == l.from && !slices.Equal(other.via, l.via) }) {
		return false
	}
	s.links = append(s.links, l)
	return true
}

// operand is an expression of one column, which is NULL if the column is.
type operand struct {
	column
	expr *pg.Node
}

func operandOf(c column) operand { return operand{c, columnRef("c")} }

// operand returns the zero operand if expr is none.
func (c *compiler) operand(s *scope, expr *pg.Node) operand {
	refs := find[*pg.ColumnRef](expr)
	if len(refs) != 1 || !c.portable(expr) || !c.passesNull(expr, allNull) {
		return operand{}
	}
	col := s.resolve(refs[0])
	if col.grouped && expr.GetColumnRef() == nil {
		col.targets, col.source = nil, nil // the expression might tell equal values apart
	}
	return operand{col, expr}
}

// relate links the scans that a condition is about.
func (c *compiler) relate(s *scope, condition *pg.Node, r reach) {
	if e := condition.GetAExpr(); isEquality(e) {
		lefts, rights := e.Lexpr.GetRowExpr().GetArgs(), e.Rexpr.GetRowExpr().GetArgs()
		if lefts == nil || len(lefts) != len(rights) {
			lefts, rights = []*pg.Node{e.Lexpr}, []*pg.Node{e.Rexpr}
		}
		equated := false
		for i := range lefts {
			left, right := c.operand(s, lefts[i]), c.operand(s, rights[i])
			c.equate(left, right, r)
			equated = equated || left.expr != nil && right.expr != nil
		}
		if equated {
			return
		}
	}
	if items := c.itemsOf(s, condition); len(items) == 2 && c.portable(condition) {
		c.linkBy(s, condition, items[0], items[1], r)
		c.linkBy(s, condition, items[1], items[0], r)
	}
}

// linkBy links one table to another by any condition on the two.
func (c *compiler) linkBy(s *scope, condition *pg.Node, to, from *item, r reach) {
	toNullable, reached := r[to]
	if !reached || from == nil || to.scan == nil || from.scan == nil || to.scan.within != c.within || from.scan.within != c.within {
		return
	}
	strict := func(it *item) bool {
		return c.rejectsNull(condition, s.where(func(col column) bool { return col.item == it }))
	}
	fromNullable, beside := s.reach[from]
	merged := slices.ContainsFunc(ownRefs(condition), func(ref *pg.ColumnRef) bool { return s.resolve(ref).grouped })
	if merged || toNullable && !strict(to) || (fromNullable || !beside) && !strict(from) {
		return
	}
	l := link{from: from.scan}
	var ok bool
	l.condition, ok = c.exportWith(condition, func(ref *pg.ColumnRef) *pg.Node {
		col := s.resolve(ref)
		if col.item == to {
			return columnRef("t", col.source.column.Name)
		}
		l.keys = append(l.keys, col.source.column)
		return columnRef("k", col.source.column.Name)
	})
	if ok && (beside || every(l.keys, func(key *catalog.Column) bool { return key == l.keys[0] })) { // ROLLUP can make any one NULL
		to.scan.addLink(l)
	}
}

// equate links the scans on the two sides of an equality, in each direction that may discard rows.
func (c *compiler) equate(left, right operand, r reach) {
	if _, reached := r[left.item]; reached {
		c.narrowBy(left, right, "%[1]s = %[2]s", true)
	}
	if _, reached := r[right.item]; reached {
		c.narrowBy(right, left, "%[2]s = %[1]s", true)
	}
}

// narrowBy narrows an operand's targets by the values of another. Form is the comparison of the two.
func (c *compiler) narrowBy(to, by operand, form string, equality bool) {
	if !c.isStrict(strings.Fields(form)[1]) {
		return
	}
	for _, target := range to.targets {
		if by.fixed != nil && equality && target.scan.within == nil && c.exactlyEqual(by.fixed.column, target.column, by.expr, to.expr) {
			target.scan.filters = append(target.scan.filters, "t."+target.column.Quoted+" = "+by.fixed.value)
		}
	}
	key := &catalog.Column{Name: "listed"}
	switch {
	case by.source != nil:
		key = by.source.column
	case by.derived != nil && equality:
		c.narrowByDerived(to, by, form)
		return
	case by.list == "":
		return
	}
	for _, target := range to.targets {
		t, okT := c.export(to.expr, "t", func(*pg.ColumnRef) *catalog.Column { return target.column })
		k, okK := c.export(by.expr, "k", func(*pg.ColumnRef) *catalog.Column { return key })
		switch condition := fmt.Sprintf(form, t, k); {
		case !okT || !okK || to.grouped && !c.joinKeepsGroups(target.column, by, strings.Fields(form)[1]):
		case by.source == nil && target.scan.within == nil:
			target.scan.filters = append(target.scan.filters, "EXISTS (SELECT FROM "+by.list+" WHERE "+condition+")")
		case by.source == nil || target.scan == by.source.scan:
		case equality && c.mayLink(by, target, to.expr):
			target.scan.addLink(link{
				from: by.source.scan, via: by.via, keys: []*catalog.Column{key}, to: target.column, condition: condition,
				exact: c.exactlyEqual(key, target.column, by.expr, to.expr),
			})
		case !equality && target.scan.within == nil && by.source.scan.within == nil:
			target.scan.addLink(link{from: by.source.scan, via: by.via, keys: []*catalog.Column{key}, condition: condition})
		}
	}
}

var listers = []string{"unnest", "generate_series", "json_array_elements", "json_array_elements_text", "jsonb_array_elements", "jsonb_array_elements_text"}

// listed notes, in the columns of a query that reads no table, how a fetch can list their values too.
func (c *compiler) listed(query *pg.SelectStmt, expressions []*pg.Node, columns []column) []column {
	plain := func(expr *pg.Node) bool {
		if call := expr.GetFuncCall(); call != nil {
			_, name := analyze.SplitName(call.Funcname)
			if slices.Contains(listers, name) && every(c.overloads(call), func(f *catalog.Function) bool { return f.Builtin }) {
				mayFail := strings.HasPrefix(name, "json") // if it is given no array
				c.fallible = c.fallible || mayFail
				return every(call.Args, c.portable) && (!mayFail || !c.Careful)
			}
		}
		return c.portable(expr)
	}
	if c.within != nil || find[*pg.ColumnRef](expressions...) != nil || !every(expressions, plain) {
		return columns
	}
	sub := &pg.SubLink{SubLinkType: pg.SubLinkType_EXPR_SUBLINK, Subselect: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}}
	sql, ok := c.exportWith(&pg.Node{Node: &pg.Node_SubLink{SubLink: sub}}, sameColumn)
	var before []string
	for i := 0; ok && i < len(columns) && !columns[i].many; i++ {
		columns[i].list = sql + " k (" + strings.Join(append(before, "listed"), ", ") + ")"
		before = append(before, fmt.Sprint("c", i))
	}
	return columns
}

// passEqualities adds what follows from the exact links: if t = k, then k's one value is t's, and so are k's own links.
func (c *compiler) passEqualities() {
	for more := true; more; {
		more = false
		for _, s := range c.scans {
			for _, l := range s.links {
				more = l.exact && l.from.within == s.within && s.inherit(l) || more
			}
		}
	}
	for _, s := range c.scans {
		if s.top != nil && s.covers(nil, s.top.per) {
			s.top.per = nil
		}
	}
}

// inherit says whether it has found anything new.
func (s *scan) inherit(l link) (found bool) {
	if value := l.from.values[l.keys[0]]; value != "" && s.values[l.to] == "" {
		s.values[l.to], s.filters, found = value, append(s.filters, "t."+l.to.Quoted+" = "+value), true
	}
	for _, far := range l.from.links {
		same := func(own link) bool {
			return own.exact && own.from == far.from && own.to == l.to && own.keys[0] == far.keys[0]
		}
		if far.exact && far.to == l.keys[0] && far.from != s && far.from.within == s.within && !slices.ContainsFunc(s.links, same) {
			far.to, far.condition = l.to, "t."+l.to.Quoted+" = k."+far.keys[0].Quoted
			far.via = slices.Concat(far.via, l.via)
			found = s.addLink(far) || found
		}
	}
	return found
}

// linksFrom returns the scan's links from one other.
func (s *scan) linksFrom(driver *scan) (links []link) {
	for _, l := range s.links {
		if l.from == driver {
			links = append(links, l)
		}
	}
	return links
}

// matching returns the condition of some links from one scan, and the keys that it uses.
func matching(links []link) (condition string, keys []*catalog.Column) {
	var conditions []string
	for _, l := range links {
		conditions = append(conditions, l.condition)
		for _, key := range l.keys {
			if !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
	}
	return strings.Join(conditions, " AND "), keys
}

// covers says whether each of some columns has one value, or is equal to a key of these links.
func (s *scan) covers(links []link, columns []*catalog.Column) bool {
	return every(columns, func(col *catalog.Column) bool {
		return s.values[col] != "" || slices.ContainsFunc(links, func(l link) bool { return l.to == col })
	})
}
