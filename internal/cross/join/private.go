package join

import (
	"context"
	"fmt"
	"slices"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// A table or view may use the types and functions of a schema that its reader has no USAGE of. PostgreSQL asks for that only
// where a name is parsed. So the caller's statements must not name those.

// findPrivate notes the schemas of columns' types and collations that the caller may not use.
func (c *compiler) findPrivate(ctx context.Context) error {
	var schemas []string
	for _, s := range c.scans {
		for _, col := range s.table.Columns {
			schemas = append(schemas, schemasOf(col)...)
			schemas = append(schemas, schemasOf(base(col))...)
		}
	}
	if slices.Sort(schemas); schemas == nil {
		return nil
	}
	results, err := c.Stores.Exec(ctx, c.anyStore(), wire.Text(`SELECT nspname FROM pg_catalog.pg_namespace
		WHERE nspname OPERATOR(pg_catalog.=) ANY ($1) AND NOT pg_catalog.has_schema_privilege(oid, 'USAGE')`, literal.Array(slices.Compact(schemas))))
	if err != nil {
		return err
	}
	for _, s := range c.scans {
		for i := 0; i < len(results[0].Rows) && s.within == nil; i++ {
			s.private = append(s.private, string(results[0].Rows[i][0]))
		}
	}
	return nil
}

func schemasOf(col *catalog.Column) []string {
	return slices.DeleteFunc([]string{schemaOf(col.Type), schemaOf(col.Collation)}, func(schema string) bool { return schema == "" || schema == "pg_catalog" })
}

// unnamed is unpacked for a column whose type the caller cannot name, or else "".
func (s *scan) unnamed(col *catalog.Column, element string) string {
	if !slices.ContainsFunc(append(schemasOf(col), schemasOf(base(col))...), func(schema string) bool { return slices.Contains(s.private, schema) }) {
		return ""
	}
	sample := s.table.Columns[slices.IndexFunc(s.table.Columns, func(own *catalog.Column) bool { return own == col || own.Base == col })]
	function := "exact_value"
	if _, itself := carriers[base(col).TypeOID]; itself {
		function = "typed_like"
	}
	return fmt.Sprintf("cleave.%s((NULL::%s).%s, %s)", function, s.table.Qualified, sample.Quoted, element)
}

// namesPrivate says whether a view's query names something in a schema that the caller may not use.
func (c *compiler) namesPrivate(view *catalog.Relation) bool {
	return c.askOfView(wire.Text(`SELECT cleave.names_private(cleave.relation($1, $2))`, view.Schema, view.Name), false)
}
