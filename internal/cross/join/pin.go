package join

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// This file plans a statement that does without a cut. look.go runs it, and has the argument.

// fewRows is the most that such a statement fetches of a table. More are likely to change while it looks.
const fewRows = 2000

// family returns a name that is the same for types whose equality is that of each other's unique indexes, or "".
func family(typ string) string {
	switch typ {
	case "int2", "int4", "int8", "smallint", "integer", "bigint":
		return "integer"
	case "text", "varchar", "character varying":
		return "text"
	case "uuid", "date":
		return typ
	}
	return ""
}

func familyOf(col *catalog.Column) string {
	if col.Collation != "" || col.TypeOID == pgtype.BPCharOID {
		return ""
	}
	return family(carriers[col.TypeOID].name)
}

// exactlyEqual says whether an equality of two plain columns is that of their unique indexes.
func (c *compiler) exactlyEqual(a, b *catalog.Column, exprs ...*pg.Node) bool {
	return familyOf(a) != "" && familyOf(a) == familyOf(b) && c.plainEquals() &&
		!slices.ContainsFunc(exprs, func(n *pg.Node) bool { return n.GetColumnRef() == nil })
}

// noteValue records a filter that leaves a column one value.
func (c *compiler) noteValue(target origin, condition *pg.Node) {
	e := condition.GetAExpr()
	if !isEquality(e) || !c.plainEquals() {
		return
	}
	ref, value := e.Lexpr, e.Rexpr
	if ref.GetColumnRef() == nil {
		ref, value = value, ref
	}
	want, its := familyOf(target.column), ""
	switch n := analyze.Unwrap(value).(type) {
	case *pg.ParamRef:
		its = family(c.paramTypes[n.Number-1])
	case *pg.A_Const:
		if n.GetSval() != nil || n.GetIval() != nil && want == "integer" {
			its = want
		}
	case *pg.TypeCast:
		if _, name := analyze.SplitName(n.TypeName.Names); find[*pg.ColumnRef](value) == nil {
			its = family(name)
		}
	}
	if ref.GetColumnRef() != nil && want != "" && its == want {
		if sql, ok := c.export(value, "", nil); ok {
			target.scan.values[target.column] = sql
		}
	}
}

// passValues replaces a driver whose keys can only be one value by a filter, so that the two are fetched at once.
func (s *scan) passValues() {
	s.parents = slices.Clone(s.drivers)
	s.drivers = slices.DeleteFunc(s.drivers, func(driver *scan) bool {
		links := slices.DeleteFunc(slices.Clone(s.links), func(l link) bool { return l.from.scan != driver })
		if slices.ContainsFunc(links, func(l link) bool { return !l.exact || driver.values[l.from.column] == "" }) {
			return false
		}
		for _, l := range links {
			s.values[l.to] = driver.values[l.from.column]
			s.filters = append(s.filters, "t."+l.to.Quoted+" = "+s.values[l.to])
		}
		return true
	})
	s.step = 0
	for _, driver := range s.drivers {
		s.step = max(s.step, driver.step+1)
	}
}

// keyCount returns SQL for the number of values of a unique key that the scan asks for, or "" if it has no such bound.
func (s *scan) keyCount(source arraySource) string {
	if s.anonymous || s.table.Kind == catalog.Table && s.table.Children != nil {
		return ""
	}
	for _, key := range s.table.UniqueKeys {
		if !key.Plain || key.Deferrable {
			continue
		}
		rest := slices.DeleteFunc(slices.Clone(key.Columns), func(col *catalog.Column) bool { return s.values[col] != "" })
		if len(rest) == 0 {
			return "1"
		}
		for _, driver := range s.drivers {
			if columns := s.keysFrom(driver, rest); columns != nil {
				item, values := driver.arrays(columns, source)
				return fmt.Sprintf("(SELECT count(*) FROM (SELECT DISTINCT %s FROM %s WHERE ROW(%[1]s) IS NOT NULL) k)",
					strings.Join(values, ", "), item)
			}
		}
	}
	return ""
}

// keysFrom returns the driver's columns that are exactly equal to these of the scan, or nil if one has none.
func (s *scan) keysFrom(driver *scan, columns []*catalog.Column) (keys []*catalog.Column) {
	for _, col := range columns {
		i := slices.IndexFunc(s.links, func(l link) bool { return l.from.scan == driver && l.to == col && l.exact })
		if i < 0 {
			return nil
		}
		keys = append(keys, s.links[i].from.column)
	}
	return keys
}

// mayLook says whether all that the statement reads is in its scans, and each of those is one table.
func (c *compiler) mayLook() bool {
	return !c.readsBehindFunctions && !slices.ContainsFunc(c.scans, func(s *scan) bool {
		table := cmp.Or(s.summarized, s.table)
		return s.live || s.within != nil || s.top != nil && s.top.guess || table.RowSecurity ||
			table.Kind != catalog.Table && table.Kind != catalog.PartitionedTable || table.Kind == catalog.Table && table.Children != nil
	})
}

// look is what a fetch needs for doing without a cut.
type look struct {
	table    *catalog.Relation
	parents  []int     // scans without whose rows it does not matter
	drives   bool      // it is a parent of another
	keyed    bool      // its row ends with the results below
	versions statement // returns the version and xmax of each row, if it is keyed
}

// isLate says that the first look leaves the fetch out, as it is sure to be open and no other depends on it.
func (l *look) isLate() bool { return !l.keyed && !l.drives }

// The last results of a keyed fetch, counted from its width.
const (
	completeResult = iota // every key was found
	quietResult           // no transaction that is under way has locked or changed one of the rows
	versionsResult        // the version and xmax of each row, with a space between them and a semicolon between rows
)

// versionSQL tells a version of row t from every other.
const versionSQL = "pg_catalog.concat(t.tableoid, t.ctid, t.xmin)"

// writeLook makes f a fetch of a few rows, with a row like fetchSQL's. It has no arrays if they are too large.
func (c *compiler) writeLook(f *fetch, s *scan, selection string, source arraySource, slots *[]slot) {
	f.look = &look{table: cmp.Or(s.summarized, s.table).Root}
	for _, parent := range s.parents {
		f.look.parents = append(f.look.parents, parent.index)
	}
	f.look.drives = slices.ContainsFunc(c.scans, func(other *scan) bool { return slices.Contains(other.parents, s) })
	elements, size := s.elements()
	results := []string{"count(*)"}
	for i := range elements {
		results = append(results, fmt.Sprintf("CASE WHEN sum(%s) <= %d THEN array_agg(c%d) FILTER (WHERE %[1]s <= %[2]d) END", size, smallFetch, i))
	}
	results = append(results, "coalesce(sum("+size+"), 0)::int8")
	if keys := s.keyCount(source); keys != "" {
		elements = append(elements, versionSQL+" AS version", "t.xmax AS locker")
		results = append(results, "count(*) = "+keys, "bool_and("+quietSQL("locker")+")", "string_agg(version || ' ' || locker::text, ';')")
		f.look.keyed, f.look.versions = true, c.statement("SELECT "+versionSQL+", t.xmax"+selection, *slots...)
	}
	rows := "SELECT " + strings.Join(elements, ", ") + selection
	if s.top != nil {
		rows = "SELECT * FROM (" + rows + ") r"
	}
	f.query = c.statement(fmt.Sprintf("SELECT %s FROM (%s LIMIT %d) r", strings.Join(results, ", "), rows, fewRows), *slots...)
}

// suitsLooks says whether the fetches are small, and at most one of them is not by a unique key.
func (c *compiler) suitsLooks(p *plan) bool {
	open := 0
	for i, f := range p.fetches {
		if c.scans[i].rows > fewRows {
			return false
		}
		if !f.look.keyed {
			open++
		}
	}
	return open <= 1
}

// openStore returns the store of a scan that no unique key bounds, or else the given one. No second look goes there,
// so it can evaluate the statement meanwhile.
func (c *compiler) openStore(otherwise int) int {
	for _, s := range c.scans {
		if s.keyCount(func(slot, string) string { return "" }) == "" {
			return s.store
		}
	}
	return otherwise
}

// isHarmless says whether the statement may be evaluated over rows that never stood together: it has no effect, and ends.
func (c *compiler) isHarmless() bool {
	return !c.calls(func(f *catalog.Function) bool { return f.Volatile || f.ReturnsSet || !f.Builtin }, c.tree) &&
		!contains(func(with *pg.WithClause) bool { return with.Recursive }, c.tree)
}
