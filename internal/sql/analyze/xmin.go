package analyze

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// ownRows follows xmin and xmax, which code compares with its transaction's id to tell its own rows. An id that only a trigger or a
// default asks for, as an audit's does, can meet the xmin of the query itself only in the column that it has filled.
type ownRows struct {
	inQuery, inFired, idInQuery bool
	comparedWith                []string        // the names of columns
	zeroTested                  []*pg.ColumnRef // in functions; see zeroTested
	quoted                      []string        // the strings of those whose dynamic SQL may read it
	dynamic                     []string        // the strings of all its stored code
	takesText                   bool            // some function makes dynamic SQL of its parameters
	passesText                  bool            // its own text gives a function values
}

func namesWriter(m message) bool {
	name := fieldName(m)
	return name == "xmin" || name == "xmax"
}

func fieldName(m message) (name string) {
	switch n := m.(type) {
	case *pg.ColumnRef:
		_, name = SplitName(n.GetFields())
	case *pg.A_Indirection:
		_, name = SplitName(n.GetIndirection())
	case *pg.FuncCall: // xmin(t) is t.xmin
		if len(n.GetArgs()) == 1 && len(n.GetFuncname()) == 1 && n.Args[0].GetColumnRef() != nil {
			_, name = SplitName(n.Funcname)
		}
	}
	return name
}

func (o *ownRows) read(s scope) { o.inQuery, o.inFired = o.inQuery || !s.fired, o.inFired || s.fired }

func (o *ownRows) mayMeetID() bool { return o.inFired || o.inQuery && o.idInQuery }

// compare notes the other columns in a test of xmin or xmax for equality.
func (o *ownRows) compare(m message) {
	var sides []*pg.Node
	switch n := m.(type) {
	case *pg.A_Expr:
		if _, operator := SplitName(n.Name); operator == "=" || operator == "<>" {
			sides = []*pg.Node{n.Lexpr, n.Rexpr}
		}
	case *pg.SubLink:
		if n.Testexpr != nil {
			sides = append(slices.Clone(n.Subselect.GetSelectStmt().GetTargetList()), n.Testexpr)
		}
	}
	var names []string
	var writer bool
	var collect func(message) bool
	collect = func(m message) bool {
		if query, ok := m.(*pg.SelectStmt); ok {
			for _, target := range query.TargetList {
				Walk(target, collect)
			}
			return false
		}
		if name := fieldName(m); name != "" {
			names, writer = append(names, name), writer || namesWriter(m)
		}
		return true
	}
	for _, side := range sides {
		Walk(side, collect)
	}
	if writer {
		o.comparedWith = append(o.comparedWith, names...)
	}
}

// meetsStoredID says whether one of those columns may hold transactions' ids.
func (o *ownRows) meetsStoredID(tables []*catalog.Relation) bool {
	return slices.ContainsFunc(tables, func(table *catalog.Relation) bool {
		return slices.ContainsFunc(table.Columns, func(c *catalog.Column) bool {
			return slices.Contains(o.comparedWith, c.Name) && mayHoldID(table, c)
		})
	})
}

func givesID(f *catalog.Function) bool {
	source := strings.ToLower(f.Source)
	return IsOwnID(f.Name) || strings.Contains(source, "txid_current") || strings.Contains(source, "pg_current_xact_id")
}

func mayHoldID(table *catalog.Relation, c *catalog.Column) bool {
	fills := func(t *catalog.Trigger) bool {
		return t.Before && givesID(t.Function) && strings.Contains(strings.ToLower(t.Function.Source), "new."+strings.ToLower(c.Quoted))
	}
	return c.TypeOID == pgtype.XID8OID || c.Default != nil && slices.ContainsFunc(c.Default.Functions, givesID) || slices.ContainsFunc(table.Triggers, fills)
}
