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

// A table may become a subquery, which has a name and no schema. So a name must tell it from the tables of other schemas.

// aliasNamesakes gives an alias to each table that shares its name with another, if the statement always uses that name
// with a schema. Shorten and distinctNames refuse what is left.
func (c *compiler) aliasNamesakes() {
	bare, tables := map[string]bool{}, map[string][]*catalog.Relation{}
	var mentions []*pg.RangeVar
	analyze.Walk(innerQuery(c.tree), func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.ColumnRef:
			if len(n.Fields) <= 2 {
				bare[stringsOf(n.Fields)[0]] = true
			}
		case *pg.CommonTableExpr:
			bare[n.Ctename] = true
		case *pg.LockingClause:
			for _, locked := range n.LockedRels {
				bare[locked.GetRangeVar().Relname] = true
			}
		case *pg.IntoClause:
			return false
		case *pg.RangeVar:
			if table := c.catalog.Lookup(c.path, n.Schemaname, n.Relname); table != nil && n.Alias == nil {
				if mentions = append(mentions, n); !slices.Contains(tables[n.Relname], table) {
					tables[n.Relname] = append(tables[n.Relname], table)
				}
			}
		}
		return true
	})
	aliasOf := func(table *catalog.Relation) string {
		if table == nil || bare[table.Name] || len(tables[table.Name]) < 2 {
			return ""
		}
		return fmt.Sprint("cleave_table_", table.OID)
	}
	for _, n := range mentions {
		if alias := aliasOf(c.catalog.Lookup(c.path, n.Schemaname, n.Relname)); alias != "" {
			n.Alias = &pg.Alias{Aliasname: alias}
		}
	}
	for _, ref := range find[*pg.ColumnRef](c.tree) {
		if alias := aliasOf(c.qualifier(ref)); alias != "" {
			ref.Fields = []*pg.Node{pg.MakeStrNode(alias), ref.Fields[len(ref.Fields)-1]}
		}
	}
}

// qualifier returns the table that a reference names with its schema, or nil.
func (c *compiler) qualifier(ref *pg.ColumnRef) *catalog.Relation {
	if names := stringsOf(ref.Fields); len(names) > 2 {
		return c.catalog.Lookup(nil, names[len(names)-3], names[len(names)-2])
	}
	return nil
}

// named notes the table behind an item that goes by that table's own name.
func (c *compiler) named(it *item, n *pg.RangeVar) *item {
	if n.Alias == nil {
		it.table = c.catalog.Lookup(c.path, n.Schemaname, n.Relname)
	}
	return it
}

// shorten drops the schema from a reference.
func (c *compiler) shorten(s *scope, ref *pg.ColumnRef) {
	if len(ref.Fields) <= 2 {
		return
	}
	table := c.qualifier(ref)
	ref.Fields = ref.Fields[len(ref.Fields)-2:]
	if it := s.item(stringsOf(ref.Fields)[0]); it != nil && it.table != table {
		c.refuseName(it.name)
	}
}

func (c *compiler) distinctNames(f from) {
	for i, it := range f.items {
		if it.table != nil && slices.ContainsFunc(f.items[:i], func(other *item) bool { return other.name == it.name }) {
			c.refuseName(it.name)
		}
	}
}

func (c *compiler) refuseName(name string) {
	c.fail(refusal(unsupported.SameName, "Give each table an alias of its own.", "two tables go by the name %q in a statement that spans stores", name))
}
