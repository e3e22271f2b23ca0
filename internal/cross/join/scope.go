package join

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// origin is one column of one scan.
type origin struct {
	scan   *scan
	column *catalog.Column
}

// column is a column of something in FROM, or of a query's result.
type column struct {
	name  string // empty if unknown
	many  bool   // stands for any number of unknown columns
	item  *item  // the table or subquery that has it
	onUse func()

	// source holds every value that the column can have, other than NULL.
	source  *origin
	via     []int       // the places that name a WITH query on the way from there, each of which may show another of its rows
	list    string      // or else a FROM item, k, whose column "listed" does
	fixed   *fixedValue // or else this is the only one
	derived *derivation // or else they are computed from a column
	// targets can lose the rows that fail a test that NULL also fails. The column then loses or changes only rows
	// that fail that test too.
	targets  []origin
	grouped  bool // equal values were merged on the way from its targets, or a fence lies there
	nullable bool // an outer join lies on that way
	sorted   bool // its rows come from a subquery with ORDER BY
}

var unknownColumns = []column{{many: true}}

func (c column) use() {
	if c.onUse != nil {
		c.onUse()
	}
}

// isKey says whether its values are those of a table's column whose type keys usually have.
func (c column) isKey() bool { return c.source != nil && familyOf(c.source.column) != "" }

func useAll(columns []column) {
	for _, c := range columns {
		c.use()
	}
}

func isOpen(columns []column) bool {
	return slices.ContainsFunc(columns, func(c column) bool { return c.name == "" })
}

func isSorted(columns []column) bool {
	return slices.ContainsFunc(columns, func(c column) bool { return c.sorted })
}

func hasMany(columns []column) bool {
	return slices.ContainsFunc(columns, func(c column) bool { return c.many })
}

func indexOf(columns []column, name string) int {
	return slices.IndexFunc(columns, func(c column) bool { return c.name == name })
}

// renamed applies a list of column aliases.
func renamed(columns []column, aliases []*pg.Node) []column {
	if len(aliases) > len(columns) || hasMany(columns[:len(aliases)]) {
		useAll(columns)
		columns = append(make([]column, len(aliases)), unknownColumns...)
	}
	columns = slices.Clone(columns)
	for i, name := range stringsOf(aliases) {
		columns[i].name = name
	}
	return columns
}

// item is something in FROM that has a name.
type item struct {
	name    string
	columns []column
	scan    *scan             // if it is one
	table   *catalog.Relation // if it has that one's name, and no alias
	view    *catalog.Relation // if its query has taken its place
	scans   []*scan           // that nothing else reads

	place      int      // in the statement
	onRequired []func() // see outerJoin
}

func newItem(name string, columns []column) *item {
	it := &item{name: name, columns: slices.Clone(columns)}
	for i := range it.columns {
		it.columns[i].item = it
	}
	return it
}

func (it *item) useRow() {
	useAll(it.columns)
	if it.scan != nil {
		it.scan.whole = true
	}
}

// reach is the tables and subqueries whose rows a condition can discard. The value is true if it can do so only by
// rejecting NULLs, because an outer join would put those in the place of a discarded row.
type reach map[*item]bool

func (r reach) with(other reach, nullable bool) reach {
	all := reach{}
	maps.Copy(all, r)
	for it, was := range other {
		all[it] = was || nullable
	}
	return all
}

func (r reach) items() []*item {
	return slices.SortedFunc(maps.Keys(r), func(a, b *item) int { return a.place - b.place })
}

// from is a FROM clause, or a part of one.
type from struct {
	items   []*item  // that a qualified name can mean
	columns []column // that an unqualified name can mean
	reach   reach
}

func fromItem(it *item) from { return from{[]*item{it}, it.columns, reach{it: false}} }

func (f from) and(other from) from {
	return from{slices.Concat(f.items, other.items), slices.Concat(f.columns, other.columns), f.reach.with(other.reach, false)}
}

// scope is one level of names.
type scope struct {
	from
	outer *scope
	ctes  map[string][]column
	views []*catalog.Relation // whose queries this level is part of

	correlated bool // a name within it means something outside
}

// reachOut notes that a name means something at an outer level.
func (s *scope) reachOut(to *scope) {
	for ; s != to; s = s.outer {
		s.correlated = true
	}
}

func (s *scope) enter(f from) *scope { return &scope{from: f, outer: s, views: s.views} }

func (s *scope) cte(name string) ([]column, bool) {
	for level := s; level != nil; level = level.outer {
		if columns, ok := level.ctes[name]; ok {
			s.reachOut(level)
			return columns, true
		}
	}
	return nil, false
}

func (s *scope) item(name string) *item {
	for level := s; level != nil; level = level.outer {
		for _, it := range level.items {
			if it.name == name {
				s.reachOut(level)
				return it
			}
		}
	}
	return nil
}

// resolve marks whatever a reference may mean as used. It returns the zero column unless it is sure what that is.
// PostgreSQL has accepted the statement, so no name is ambiguous.
func (s *scope) resolve(ref *pg.ColumnRef) column {
	names := stringsOf(ref.Fields)
	name := names[len(names)-1]
	if len(names) > 1 {
		return s.resolveQualified(names[len(names)-2], name)
	}
	sure := true
	for level := s; level != nil && name != ""; level = level.outer {
		if isOpen(level.columns) || slices.Contains(systemColumns, name) {
			s.reachOut(level)
		}
		if i := indexOf(level.columns, name); i >= 0 {
			s.reachOut(level)
			if level.columns[i].use(); sure {
				return level.columns[i]
			}
			return column{}
		}
		for _, it := range level.items {
			it.noteSystemColumn(name)
		}
		sure = sure && !isOpen(level.columns)
	}
	if it := s.item(name); it != nil && name != "" {
		it.useRow()
	}
	return column{}
}

func (s *scope) resolveQualified(table, name string) column {
	it := s.item(table)
	if it == nil {
		return column{}
	}
	if i := indexOf(it.columns, name); i >= 0 && name != "" {
		it.columns[i].use()
		return it.columns[i]
	}
	if !it.noteSystemColumn(name) {
		it.useRow() // table.*, or a function of the row
	}
	return column{}
}

var systemColumns = []string{"ctid", "tableoid", "xmin", "xmax", "cmin", "cmax"}

func (it *item) noteSystemColumn(name string) bool {
	if it.scan == nil || !slices.Contains(systemColumns, name) {
		return false
	}
	it.scan.systemColumn = name
	return true
}

// expand returns the columns that * or table.* in a select list stands for.
func (s *scope) expand(ref *pg.ColumnRef) []column {
	columns := s.columns
	if names := stringsOf(ref.Fields); len(names) > 1 {
		columns = unknownColumns
		if it := s.item(names[len(names)-2]); it != nil {
			columns = it.columns
		}
	}
	useAll(columns)
	return columns
}
