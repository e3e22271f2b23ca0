package join

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// This file plans a statement that does without a cut. optimistic.go runs it, and has the argument.

// fewRows is the most that such a statement fetches of a table. More are likely to change while it reads.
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
	if col = base(col); col.Collation != "" || col.TypeOID == pgtype.BPCharOID {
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
	ref, value := e.GetLexpr(), e.GetRexpr()
	if list := value.GetList().GetItems(); e.GetKind() == pg.A_Expr_Kind_AEXPR_IN && len(list) == 1 && stringsOf(e.Name)[0] == "=" {
		value = list[0]
	} else if !isEquality(e) {
		return
	}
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
		if find[*pg.ColumnRef](value) == nil && (want != "text" || bringsNoCollation(value)) {
			its = familyOfCast(n)
		}
	}
	if ref.GetColumnRef() != nil && want != "" && its == want && c.plainEquals() {
		if sql, ok := c.export(value, "", nil); ok {
			target.scan.values[target.column] = sql
		}
	}
}

func familyOfCast(n *pg.TypeCast) string {
	if schema, name := analyze.SplitName(n.TypeName.Names); n.TypeName.ArrayBounds == nil && (schema == "" || schema == "pg_catalog") {
		return family(name)
	}
	return ""
}

// bringsNoCollation says whether a value leaves a comparison its column's collation. That of a COLLATE or a domain outlasts a cast.
func bringsNoCollation(value *pg.Node) bool {
	if cast := value.GetTypeCast(); cast != nil {
		return familyOfCast(cast) != "" && bringsNoCollation(cast.Arg)
	}
	return value.GetAConst() != nil || value.GetParamRef() != nil
}

// keyCount returns SQL for the number of values of a unique key that the scan asks for, or "" if it has no such bound.
func (s *scan) keyCount(source arraySource) string {
	_, count := s.boundingKey(source)
	return count
}

// enforcedSQL is true if the store still has that key. It is "" if there is none.
func (s *scan) enforcedSQL() string {
	key, _ := s.boundingKey(func(slot, string) string { return "" })
	if key == nil {
		return ""
	}
	return "cleave.is_enforced(" + literal.Text(pgx.Identifier{s.table.Schema, key.Name}.Sanitize()) + ")"
}

func (s *scan) boundingKey(source arraySource) (_ *catalog.UniqueKey, count string) {
	if s.anonymous || s.table.Kind == catalog.Table && s.table.Children != nil {
		return nil, ""
	}
	for _, key := range s.table.UniqueKeys {
		if !key.Plain || key.Deferrable {
			continue
		}
		rest := slices.DeleteFunc(slices.Clone(key.Columns), func(col *catalog.Column) bool { return s.values[col] != "" })
		if len(rest) == 0 {
			return key, "1"
		}
		for _, driver := range s.drivers {
			if columns := s.keysFrom(driver, rest); columns != nil {
				item, values := driver.arrays(columns, source)
				return key, fmt.Sprintf("(SELECT count(*) FROM (SELECT DISTINCT %s FROM %s WHERE ROW(%[1]s) IS NOT NULL) k)",
					strings.Join(values, ", "), item)
			}
		}
	}
	return nil, ""
}

// keysFrom returns the driver's columns that are exactly equal to these of the scan, or nil if one has none.
func (s *scan) keysFrom(driver *scan, columns []*catalog.Column) (keys []*catalog.Column) {
	for _, col := range columns {
		i := slices.IndexFunc(s.links, func(l link) bool { return l.from == driver && l.to == col && l.exact })
		if i < 0 {
			return nil
		}
		keys = append(keys, s.links[i].keys[0])
	}
	return keys
}

// mayBeOptimistic says whether all that the statement reads is in its scans, and each of those is one table.
func (c *compiler) mayBeOptimistic() bool {
	return !c.readsBehindFunctions && !slices.ContainsFunc(c.scans, func(s *scan) bool {
		table := s.real()
		return s.live || s.within != nil || table.RowSecurity ||
			table.Kind != catalog.Table && table.Kind != catalog.PartitionedTable || table.Kind == catalog.Table && table.Children != nil
	})
}

// optimisticFetch is what a fetch needs for doing without a cut.
type optimisticFetch struct {
	table  *catalog.Relation
	void   bool // see scan
	drives bool // it is a parent of another
	keyed  bool
}

// isLate says that the first pass leaves the fetch out, as it is sure to be open and no other depends on it.
func (l *optimisticFetch) isLate() bool { return !l.keyed && !l.drives }

// The last results of a fetch, counted from its width.
const (
	versionsResult = iota // the version and xmax of each row, with a space between them and a semicolon between rows
	snapshotResult
	// If it is keyed:
	completeResult // every key was found
	ownResult      // this transaction has written every row
	quietResult    // no transaction that is under way has locked or changed one of the rows, unless it is this one's
)

const (
	snapshotSQL = "pg_catalog.pg_current_snapshot()::pg_catalog.text"
	versionsSQL = "pg_catalog.string_agg(pg_catalog.concat(version, ' ', locker), ';')"
)

// version returns a select list that tells a version of row t from every other, and gives its xmax.
func (s *scan) version() string {
	if s.summary {
		return "pg_catalog.encode(pg_catalog.record_send(t), 'hex') AS version, 0 AS locker"
	}
	return "pg_catalog.concat(t.tableoid, t.ctid, t.xmin) AS version, t.xmax AS locker"
}

// isKeyed says whether a unique key bounds the scan.
func (s *scan) isKeyed() bool { return s.enforcedSQL() != "" }

// unseen hides a keyed scan's keys from the planner. A few of them are looked up in the same way whatever they are, and
// seeing how few, PostgreSQL would plan the statement anew each time, which takes several times as long as running it.
func (s *scan) unseen(source arraySource) arraySource {
	if !s.isKeyed() {
		return source
	}
	return func(of slot, typ string) string { return "(SELECT " + source(of, typ) + ")" }
}

// few returns a FROM clause for a select list over no more than fewRows of the scan.
func (s *scan) few(list string, source arraySource) string {
	return fmt.Sprintf(" FROM (SELECT * FROM (%s) r LIMIT %d) r", s.query(list, s.unseen(source)), fewRows)
}

// writeOptimistic makes f a fetch of a few rows, with a row like fetchSQL's. It has no arrays if they are too large.
func (c *compiler) writeOptimistic(f *fetch, s *scan, source arraySource, slots *[]slot) {
	f.optimistic = &optimisticFetch{table: s.real().Root, void: s.void}
	f.optimistic.drives = slices.ContainsFunc(c.scans, func(other *scan) bool { return slices.Contains(other.parents, s) })
	elements, size := s.elements()
	results := []string{"count(*)"}
	for i := range elements {
		results = append(results, fmt.Sprintf("CASE WHEN sum(%s) <= %d THEN array_agg(c%d) FILTER (WHERE %[1]s <= %[2]d) END", size, smallFetch, i))
	}
	results = append(results, "coalesce(sum("+size+"), 0)::int8")
	f.tally = c.writeTally(s, strings.Join(elements, ", "), strings.Join(results, ", "), source, slots)
	if !s.anonymous {
		elements, results = append(elements, s.version()), append(results, versionsSQL, snapshotSQL)
	}
	if keys := s.keyCount(s.unseen(source)); keys != "" {
		f.optimistic.keyed, elements = true, append(elements, "t.xmin AS maker")
		results = append(results, "count(*) = "+keys+" AND "+s.enforcedSQL(), "bool_and("+madeHereSQL("maker")+")", "bool_and("+madeHereSQL("maker")+" OR "+quietSQL("locker")+")")
	}
	sql := "SELECT " + strings.Join(results, ", ") + s.few(strings.Join(elements, ", "), source)
	f.query = c.statement(sql, *slots...)
}

// writeSeconds writes each store's second pass.
func (c *compiler) writeSeconds(p *plan) {
	p.seconds = map[int]statement{}
	for _, store := range append(c.owners(c.Statement.Reads), p.home) {
		var slots []slot
		results := []string{snapshotSQL, "CASE WHEN " + c.param(listParam, "bool") + " THEN cleave.list_prepared() END", "NULL"}
		if p.enough != nil && store == p.home {
			results[enoughColumn], slots = "("+p.enough.sql+")", slices.Clone(p.enough.slots)
		}
		for _, s := range c.scans {
			if results = append(results, "NULL"); s.store == store && !s.anonymous {
				results[versionsColumn+s.index] = "(SELECT " + versionsSQL + s.few(s.version(), c.asParams(&slots)) + ")"
			}
		}
		second := c.statement("SELECT "+strings.Join(results, ", "), slots...)
		if p.enough != nil && store == p.home {
			second.types = c.paramOIDs
		}
		p.seconds[store] = second
	}
}

// suitsOptimistic says whether the fetches are small, and can be proved one way or the other.
func (c *compiler) suitsOptimistic(p *plan) bool {
	open := 0
	for i, f := range p.fetches {
		if c.scans[i].rows > fewRows {
			return false
		}
		if !f.optimistic.keyed {
			open++
		}
	}
	if p.needsQuiet = open > 1; p.enough != nil {
		return p.glances && p.harmless
	}
	return p.glances || open <= 1
}

// openStore returns the store of a scan that no unique key bounds, or else the given one. No second pass goes there,
// so it can evaluate the statement meanwhile.
func (c *compiler) openStore(otherwise int) int {
	for _, s := range c.scans {
		if !s.isKeyed() {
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
