package join

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A scan's rows travel as one array for each column, which the router never looks into.

// carrier is the element type of an array, and the most bytes that a value takes; 0 if it varies.
type carrier struct {
	name  string
	bytes int
}

// carriers are the types that travel as themselves. Any other travels as a text that reads back as the same value, whatever
// the session's settings and the application's casts. A value that has no such text is refused.
var carriers = map[uint32]carrier{
	pgtype.BoolOID: {"bool", 1}, pgtype.Int2OID: {"int2", 2}, pgtype.Int4OID: {"int4", 4}, pgtype.Int8OID: {"int8", 8},
	pgtype.Float4OID: {"float4", 4}, pgtype.Float8OID: {"float8", 8}, pgtype.NumericOID: {"numeric", 0},
	pgtype.DateOID: {"date", 4}, pgtype.TimeOID: {"time", 8}, pgtype.IntervalOID: {"interval", 16},
	pgtype.TimestampOID: {"timestamp", 8}, pgtype.TimestamptzOID: {"timestamptz", 8}, pgtype.UUIDOID: {"uuid", 16},
	pgtype.TextOID: {"text", 0}, pgtype.VarcharOID: {"varchar", 0}, pgtype.BPCharOID: {"bpchar", 0},
	pgtype.ByteaOID: {"bytea", 0},
}

func isCarrier(name string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(carriers)), func(c carrier) bool { return c.name == name })
}

// base returns a column as it would be without its domain.
func base(c *catalog.Column) *catalog.Column { return cmp.Or(c.Base, c) }

func arrayType(c *catalog.Column) string {
	if carrier, ok := carriers[base(c).TypeOID]; ok {
		return carrier.name + "[]"
	}
	return "pg_catalog.text[]"
}

// packed returns the element for a column of row t.
func (s *scan) packed(c *catalog.Column) string {
	b := base(c)
	switch carrier, ok := carriers[b.TypeOID]; {
	case c == place:
		return placeOf("t")
	case ok && c.Domain:
		return "t." + c.Quoted + "::" + carrier.name
	case ok:
		return "t." + c.Quoted
	case b.TypeOID == pgtype.JSONOID || b.TypeOID == pgtype.JSONBOID:
		return "t." + c.Quoted + "::" + b.Type + "::pg_catalog.text"
	}
	return s.textOf(c, "t."+c.Quoted)
}

// textOf prints a value of a column, and fails for one that would not read back the same.
func (s *scan) textOf(c *catalog.Column, value string) string {
	if b := base(c); b.Category == "E" || b.TypeOID < firstUserOID && b.TypeOID != tsqueryArrayOID {
		return "cleave.exact_text(" + value + ")"
	}
	return fmt.Sprintf("cleave.checked_text(%s, (SELECT cleave.column_misprints(cleave.relation(%s, %s), %s)))",
		value, literal.Text(s.table.Schema), literal.Text(s.table.Name), literal.Text(c.Name))
}

const tsqueryOID, tsqueryArrayOID = 3615, 3645

// castsExactly says whether a cast of an element gives its value, and nothing else.
func castsExactly(b *catalog.Column) bool {
	return b.TypeOID < firstUserOID && b.Category != "A" && b.Category != "C" && b.TypeOID != pgtype.XMLOID && b.TypeOID != tsqueryOID
}

// exactValue reads what cleave.exact_text has printed.
func exactValue(text, typ string) string {
	return "cleave.exact_value(NULL::" + typ + ", " + text + ")"
}

// unpacked returns an element as the column's own type. A cast to a domain would check the value again, and a stored one
// need not pass, so that is left out wherever the statement cannot tell.
func (s *scan) unpacked(c *catalog.Column, element string) string {
	if !s.domains && !s.whole {
		c = base(c)
	}
	if value := s.unnamed(c, element); value != "" {
		return value
	}
	if s.unrounded && hasPrecision(c) {
		return unrounded(c, element)
	}
	value := element
	if b := base(c); !castsExactly(b) && (b.Category != "E" || s.ownCasts) {
		value = exactValue(element, b.Type)
	}
	if value += "::" + c.Type; c.Domain {
		value = fmt.Sprintf("CASE WHEN %s IS NULL THEN (NULL::%s).%s ELSE %s END", element, s.table.Qualified, c.Quoted, value)
	}
	if c.Collation != "" {
		return value + " COLLATE " + c.Collation
	} else if c.TypeOID == pgtype.NameOID { // the cast would leave it the text's
		return value + ` COLLATE pg_catalog."C"`
	}
	return value
}

// tellsDomains says whether a statement's answer can depend on a value's domain. Clients are told only base types.
func (c *compiler) tellsDomains() bool {
	isOwn := func(op string) bool {
		return slices.ContainsFunc(c.catalog.Operators(op), func(f *catalog.Function) bool { return f.Extension == "" })
	}
	namesOwn := func(name []*pg.Node) bool {
		_, op := analyze.SplitName(name)
		return isOwn(op)
	}
	return find[*pg.IntoClause](c.tree) != nil ||
		slices.ContainsFunc(plainOperators, isOwn) || // which USING, IN, CASE and BETWEEN call unnamed
		contains(func(n *pg.SubLink) bool { return n.OperName != nil && namesOwn(n.OperName) }, c.tree) ||
		slices.ContainsFunc(c.Cache.CalledUnseen(c.tree, c.Statement.Plan), func(f *catalog.Function) bool { return !f.Builtin && f.Extension == "" }) ||
		contains(func(n *pg.A_ArrayExpr) bool { return find[*pg.ColumnRef](n.Elements...) != nil }, c.tree) ||
		contains(func(n *pg.SubLink) bool { return n.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK }, c.tree) ||
		contains(func(n *pg.ResTarget) bool { return find[*pg.RowExpr](n.Val) != nil }, c.tree) ||
		contains(func(n *pg.A_Expr) bool { return namesOwn(n.Name) }, c.tree) ||
		c.calls(func(f *catalog.Function) bool {
			return !f.Builtin || strings.HasPrefix(f.Name, "pg_") || strings.HasPrefix(f.Name, "array_")
		}, c.tree)
}

// lengthWord comes before each element of an array.
const lengthWord = 4

func sizeOf(c *catalog.Column, element string) string {
	c = base(c)
	switch bytes := carriers[c.TypeOID].bytes; {
	case bytes > 0:
		return fmt.Sprint(lengthWord + bytes)
	case c.TypeOID == pgtype.NumericOID:
		return fmt.Sprintf("%d + coalesce(pg_column_size(%s), 0)::int8", lengthWord, element)
	}
	return fmt.Sprintf("%d + coalesce(octet_length(%s), 0)::int8", lengthWord, element)
}

// carried returns the columns that the scan's fetch returns.
func (s *scan) carried() []*catalog.Column {
	return slices.DeleteFunc(slices.Clone(s.table.Columns), func(c *catalog.Column) bool {
		return !s.keys[c] && (!s.shipped || !s.used[c])
	})
}

// results returns those, and the rows' places if it has them.
func (s *scan) results() []*catalog.Column {
	if s.placed {
		return append(s.carried(), place)
	}
	return s.carried()
}

// arraySource gives the SQL for one of a fetch's results.
type arraySource func(s slot, typ string) string

// arrays returns a FROM item with some columns of the fetched rows, and their values in it.
func (s *scan) arrays(columns []*catalog.Column, source arraySource) (item string, values []string) {
	if len(columns) == 0 {
		return "pg_catalog.generate_series(1, " + source(slot{scan: s.index}, "int8") + ") u", nil
	}
	carried := s.results()
	var calls, names []string
	for i, c := range columns {
		array := source(slot{s.index, 1 + slices.Index(carried, c)}, arrayType(c))
		calls = append(calls, "pg_catalog.unnest("+array+")")
		names = append(names, fmt.Sprint("c", i))
		values = append(values, s.unpacked(c, "u."+names[i]))
	}
	return "ROWS FROM (" + strings.Join(calls, ", ") + ") u (" + strings.Join(names, ", ") + ")", values
}

// rowsSQL returns a query for some columns of the fetched rows.
func (s *scan) rowsSQL(columns []*catalog.Column, nameOf func(*catalog.Column) string, source arraySource) string {
	item, values := s.arrays(columns, source)
	for i, c := range columns {
		values[i] += " AS " + quote(nameOf(c))
	}
	return "(SELECT " + strings.Join(values, ", ") + " FROM " + item + ")"
}

func (s *scan) alias(c *catalog.Column) string { return s.aliases[slices.Index(s.table.Columns, c)] }

// standIn returns the FROM item that takes the scan's place.
func (s *scan) standIn(source arraySource) string {
	if !s.whole {
		return s.rowsSQL(s.carried(), s.alias, source) + " " + quote(s.name)
	}
	// Only a function in FROM gives rows of the table's own type.
	item, values := s.arrays(s.table.Columns, source)
	var aliases []string
	for _, name := range s.aliases {
		aliases = append(aliases, quote(name))
	}
	return fmt.Sprintf("pg_catalog.unnest(ARRAY(SELECT ROW(%s)::%s FROM %s)) %s (%s)",
		strings.Join(values, ", "), s.table.Qualified, item, quote(s.name), strings.Join(aliases, ", "))
}

// query returns a query for a select list over the scan's rows. The source is needed once it has drivers.
func (s *scan) query(list string, source arraySource) string {
	if s.top == nil || s.top.driver == nil {
		return "SELECT " + list + s.selection(source) + s.top.clause()
	}
	condition, keys := s.keysOf(s.top.driver, source)
	return fmt.Sprintf("SELECT r.* FROM (SELECT DISTINCT * FROM %s k) k, LATERAL (SELECT %s%s%s%s) r",
		keys, list, s.from(), whereOf(append(s.conditions(source, s.top.driver), condition)), s.top.clause())
}

// selection returns the FROM and WHERE that find the scan's rows.
func (s *scan) selection(source arraySource) string { return s.from() + s.where(source) }

func (s *scan) from() string {
	if s.only {
		return " FROM ONLY " + s.table.Qualified + " t"
	}
	return " FROM " + s.table.Qualified + " t"
}

func (s *scan) where(source arraySource) string { return whereOf(s.conditions(source, nil)) }

func whereOf(conditions []string) string {
	if len(conditions) == 0 {
		return ""
	}
	return " WHERE " + strings.Join(conditions, " AND ")
}

// conditions returns the filters, and a test for each driver but one.
func (s *scan) conditions(source arraySource, except *scan) []string {
	conditions := slices.Clone(s.filters)
	for _, driver := range s.drivers {
		if driver == except {
			continue
		}
		if condition, keys := s.keysOf(driver, source); condition != "" {
			conditions = append(conditions, "EXISTS (SELECT FROM "+keys+" k WHERE "+condition+")")
		}
		for _, l := range s.linksFrom(driver) {
			if l.orNull != nil { // this form is hashed, and one with OR in the subquery is not
				keys := driver.rowsSQL(l.keys, func(*catalog.Column) string { return "key" }, source)
				conditions = append(conditions, fmt.Sprintf("(t.%s IN (SELECT DISTINCT k.key FROM %s k)) IS NOT FALSE", l.orNull.Quoted, keys))
			}
		}
	}
	return conditions
}

// keysOf returns the condition on a driver's rows, and a query for those.
func (s *scan) keysOf(driver *scan, source arraySource) (condition, rows string) {
	condition, keys := matching(slices.DeleteFunc(s.linksFrom(driver), func(l link) bool { return l.orNull != nil }))
	return condition, driver.rowsSQL(keys, func(c *catalog.Column) string { return c.Name }, source)
}

// elements returns the select list of what a fetch carries, as c0, c1 and so on, and the size of one row of those.
func (s *scan) elements() (list []string, size string) {
	size = "8"
	for i, col := range s.results() {
		name := fmt.Sprint("c", i)
		list, size = append(list, s.packed(col)+" AS "+name), size+" + "+sizeOf(col, name)
	}
	return list, size
}

// fetchSQL returns a query for one row: the count of the scan's rows, an array for each column, their size, and any
// more results. The store fails as soon as the rows exceed the budget, and gathers only those within the allowance.
func (c *compiler) fetchSQL(s *scan, query func(list string) string, more ...string) string {
	elements, size := s.elements()
	results := []string{"count(*)"}
	distinct := "DISTINCT "
	for i, col := range s.results() {
		results = append(results, fmt.Sprintf("array_agg(c%d) FILTER (WHERE size <= %s)", i, c.param(allowanceParam, "int8")))
		if s.shipped || !slices.Contains(exactKeys, base(col).TypeOID) {
			distinct = ""
		}
	}
	if elements == nil {
		distinct = ""
	}
	results = append(append(results, "coalesce(max(size), 0)::int8"), more...)
	rows := query(distinct + strings.Join(elements, ", "))
	if most := s.patience(); most > 0 {
		rows = fmt.Sprintf("SELECT * FROM (%s) r LIMIT %d * %s / %d", rows, most, c.param(factorParam, "int8"), c.lessons.factor())
	}
	tooLarge := failSQL(sqlstate.TooLarge, "the statement spans stores and needs too much of "+s.table.Qualified,
		hintNarrow)
	return fmt.Sprintf(`SELECT %s FROM (SELECT *, sum(%s) OVER (ROWS UNBOUNDED PRECEDING) AS size FROM (%s OFFSET 0) r) r
		WHERE CASE WHEN size <= %s THEN true ELSE %s END`,
		strings.Join(results, ", "), size, rows, c.param(budgetParam, "int8"), tooLarge)
}

// exactKeys are types whose equal values are identical.
var exactKeys = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID}
