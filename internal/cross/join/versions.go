package join

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// A view has no places, and nor has a table for a role that may read only some of its columns. So a row that has replaced one of the
// cut could look just like it. For those scans cleave.row_versions looks the rows up in their tables, on the cut and again under the
// statement's own snapshot.

// underlying is a table whose rows a scan shows, and the columns to find them by. With none, it is all its rows.
type underlying struct {
	table   *catalog.Relation
	columns []*catalog.Column // of the table
	shown   []*catalog.Column // the same, of the scan
}

// findUnderlying follows useIdentity.
func (c *compiler) findUnderlying(s *scan) {
	if s.placed {
		return
	}
	shown := slices.DeleteFunc(s.carried(), func(col *catalog.Column) bool {
		oid := base(col).TypeOID
		_, plain := carriers[oid]
		return !plain || oid == pgtype.Float4OID || oid == pgtype.Float8OID // a session may print floats rounded
	})
	s.underlying = c.lookBehind(underlying{s.table, shown, shown}, nil)
	if s.underlying == nil {
		for _, table := range c.analyze("TABLE " + s.table.Qualified).Reads {
			s.underlying = append(s.underlying, underlying{table: table})
		}
	}
	for _, u := range s.underlying {
		var names []string
		for _, col := range u.columns {
			names = append(names, col.Name)
		}
		c.checks = append(c.checks, wire.Text(`SELECT cleave.allow_versions($1, $2, cleave.relation($3, $4), $5)`,
			c.Token, u.label(s), u.table.Schema, u.table.Name, literal.Array(names)))
	}
}

func (u underlying) label(s *scan) string {
	return fmt.Sprintf("cleave.versions_%d_%d", s.index, slices.IndexFunc(s.underlying, func(other underlying) bool {
		return other.table == u.table && slices.Equal(other.shown, u.shown)
	}))
}

// lookBehind follows some columns of a view to the tables that they come from unchanged, and keeps only a primary key where it has one.
func (c *compiler) lookBehind(u underlying, views []*catalog.Relation) (tables []underlying) {
	if u.table.Kind != catalog.View {
		if key := u.table.PrimaryKey; key != nil && containsAll(u.columns, key) {
			keyed := underlying{table: u.table, columns: key}
			for _, col := range key {
				keyed.shown = append(keyed.shown, u.shown[slices.Index(u.columns, col)])
			}
			u = keyed
		}
		return []underlying{u}
	}
	query, err := c.viewQuery(u.table)
	if c.fail(err); err != nil || slices.Contains(views, u.table) {
		return nil
	}
	reader := &compiler{Request: c.Request, catalog: c.catalog, tree: query, viewQuery: c.viewQuery, askOfView: c.askOfView}
	results := reader.query(&scope{}, query, nil)
	if reader.err != nil || hasMany(results) || len(results) < len(u.table.Columns) {
		return nil
	}
	for _, from := range reader.scans {
		inner := underlying{table: from.table}
		for i, col := range u.columns {
			source := results[slices.Index(u.table.Columns, col)].source
			if source != nil && source.scan == from && !from.summary && base(source.column).TypeOID == base(col).TypeOID {
				inner.columns, inner.shown = append(inner.columns, source.column), append(inner.shown, u.shown[i])
			}
		}
		if inner.columns != nil {
			tables = append(tables, c.lookBehind(inner, append(views, u.table))...)
		}
	}
	return tables
}

// versions returns an aggregate of the versions of the scan's rows, given the SQL for each carried column's value.
func (s *scan) versions(value func(*catalog.Column) string) string {
	var arrays []string
	for _, u := range s.underlying {
		var values []string
		for _, col := range u.shown {
			values = append(values, value(col))
		}
		arrays = append(arrays, fmt.Sprintf("cleave.row_versions('%s', pg_catalog.array_agg(pg_catalog.jsonb_build_array(%s)))", u.label(s), strings.Join(values, ", ")))
	}
	return strings.Join(arrays, " OPERATOR(pg_catalog.||) ")
}

// fetchedVersions returns the results that the scan's fetch has after its size.
func (s *scan) fetchedVersions() []string {
	if s.underlying == nil {
		return nil
	}
	carried := s.carried()
	return []string{s.versions(func(col *catalog.Column) string { return fmt.Sprint("c", slices.Index(carried, col)) })}
}

// hasNewVersions returns the condition that one of the scan's rows is not as it was on the cut.
func (s *scan) hasNewVersions(source arraySource) string {
	return fmt.Sprintf("EXISTS (SELECT pg_catalog.unnest((SELECT %s%s)) EXCEPT SELECT pg_catalog.unnest(%s))",
		s.versions(s.packed), s.selection(source), source(slot{s.index, len(s.results()) + 2}, "pg_catalog.uuid[]"))
}
