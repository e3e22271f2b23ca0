package join

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/catalog"
)

// A scan's rows travel as one array for each column, which the router never looks into.

// carrier is the element type of an array, and the most bytes that a value takes; 0 if it varies.
type carrier struct {
	name  string
	bytes int
}

// carriers are the types that travel as themselves. Any other travels as text.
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

func arrayType(c *catalog.Column) string {
	if carrier, ok := carriers[c.TypeOID]; ok {
		return carrier.name + "[]"
	}
	return "pg_catalog.text[]"
}

// packed returns the element for a column of row t.
func packed(c *catalog.Column) string {
	if _, ok := carriers[c.TypeOID]; ok {
		return "t." + c.Quoted
	}
	if c.Category == "E" || c.TypeOID == pgtype.JSONOID || c.TypeOID == pgtype.JSONBOID {
		return "t." + c.Quoted + "::pg_catalog.text"
	}
	return "cleave.exact_text(t." + c.Quoted + ")"
}

// unpacked returns an element as the column's own type.
func unpacked(c *catalog.Column, element string) string {
	if c.Collation != "" {
		return element + "::" + c.Type + " COLLATE " + c.Collation
	}
	return element + "::" + c.Type
}

func sizeOf(c *catalog.Column, element string) string {
	const lengthWord = 4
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

// arraySource gives the SQL for one of a fetch's results.
type arraySource func(s slot, typ string) string

// arrays returns a FROM item with some columns of the fetched rows, and their values in it.
func (s *scan) arrays(columns []*catalog.Column, source arraySource) (item string, values []string) {
	if len(columns) == 0 {
		return "pg_catalog.generate_series(1, " + source(slot{scan: s.index}, "int8") + ") u", nil
	}
	carried := s.carried()
	var calls, names []string
	for i, c := range columns {
		array := source(slot{s.index, 1 + slices.Index(carried, c)}, arrayType(c))
		calls = append(calls, "pg_catalog.unnest("+array+")")
		names = append(names, fmt.Sprint("c", i))
		values = append(values, unpacked(c, "u."+names[i]))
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

// selection returns the FROM and WHERE that find the scan's rows. The source is needed once it has drivers.
func (s *scan) selection(source arraySource) string {
	if s.only {
		return " FROM ONLY " + s.table.Qualified + " t" + s.where(source)
	}
	return " FROM " + s.table.Qualified + " t" + s.where(source)
}

func (s *scan) where(source arraySource) string {
	conditions := slices.Clone(s.filters)
	for _, driver := range s.drivers {
		var columns []*catalog.Column
		var matches []string
		for _, l := range s.links {
			if l.from.scan == driver {
				matches = append(matches, l.condition)
				if !slices.Contains(columns, l.from.column) {
					columns = append(columns, l.from.column)
				}
			}
		}
		keys := driver.rowsSQL(columns, func(c *catalog.Column) string { return c.Name }, source)
		conditions = append(conditions, "EXISTS (SELECT FROM "+keys+" k WHERE "+strings.Join(matches, " AND ")+")")
	}
	if conditions == nil {
		return ""
	}
	return " WHERE " + strings.Join(conditions, " AND ")
}

// elements returns the select list of what a fetch carries, as c0, c1 and so on, and the size of one row of those.
func (s *scan) elements() (list []string, size string) {
	size = "8"
	for i, col := range s.carried() {
		name := fmt.Sprint("c", i)
		list, size = append(list, packed(col)+" AS "+name), size+" + "+sizeOf(col, name)
	}
	return list, size
}

// fetchSQL returns a query for one row: the count of the scan's rows, an array for each column, their size, and any
// more results. The store fails as soon as the rows exceed the budget, and gathers only those within the allowance.
func (c *compiler) fetchSQL(s *scan, selection string, more ...string) string {
	elements, size := s.elements()
	results := []string{"count(*)"}
	distinct := "DISTINCT "
	for i, col := range s.carried() {
		results = append(results, fmt.Sprintf("array_agg(c%d) FILTER (WHERE size <= %s)", i, c.param(allowanceParam, "int8")))
		if s.shipped || !slices.Contains(exactKeys, col.TypeOID) {
			distinct = ""
		}
	}
	if elements == nil {
		distinct = ""
	}
	results = append(append(results, "coalesce(max(size), 0)::int8"), more...)
	tooLarge := failSQL(sqlstate.TooLarge, "the statement spans stores and needs too much of "+s.table.Qualified,
		hintNarrow)
	return fmt.Sprintf(`SELECT %s FROM (SELECT *, sum(%s) OVER (ROWS UNBOUNDED PRECEDING) AS size FROM (SELECT %s OFFSET 0) r) r
		WHERE CASE WHEN size <= %s THEN true ELSE %s END`,
		strings.Join(results, ", "), size,
		distinct+strings.Join(elements, ", ")+selection, c.param(budgetParam, "int8"), tooLarge)
}

// exactKeys are types whose equal values are identical.
var exactKeys = []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID}
