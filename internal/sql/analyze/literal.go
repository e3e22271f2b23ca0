package analyze

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/catalog"
)

// Tree parses the statement afresh. Locations in it count from the start of s.SQL.
func (s Statement) Tree() (*pg.Node, error) {
	trees, err := Parse(s.SQL)
	if err != nil {
		return nil, err
	}
	if len(trees) != 1 {
		return nil, sqlstate.Errorf(sqlstate.SyntaxError, "expected one statement, found %d", len(trees))
	}
	return trees[0].Stmt, nil
}

// Parameterized returns a SELECT, INSERT, UPDATE, DELETE or MERGE with parameters in place of its values, numbered
// on from the statement's own. With the literals bound to them, it means the same. Constants that cannot safely be
// parameters stay in the text, so two statements of one plan can give different texts.
func (s Statement) Parameterized() (sql string, literals []Literal) {
	if len(s.values) == 0 || s.Converted {
		return s.SQL, nil
	}
	text := make([]byte, 0, len(s.SQL)+2*len(s.values))
	literals = make([]Literal, 0, len(s.values))
	copied, wanted := 0, s.values
	for n, t := range literalsOf(s.SQL) {
		if len(wanted) == 0 || n != wanted[0] {
			continue
		}
		wanted = wanted[1:]
		literal, ok := decode(t.kind, s.SQL[t.start:t.end])
		if !ok {
			continue
		}
		literals = append(literals, literal)
		text = append(text, s.SQL[copied:t.start]...)
		if t.start > 0 && wordEnd(s.SQL, t.start-1) >= t.start {
			text = append(text, ' ')
		}
		text = strconv.AppendInt(append(text, '$'), int64(s.Params+len(literals)), 10)
		if copied = t.end; wordEnd(s.SQL, copied) > copied {
			text = append(text, ' ')
		}
	}
	return string(append(text, s.SQL[copied:]...)), literals
}

func decode(kind tokenKind, text string) (Literal, bool) {
	switch {
	case kind == integerToken:
		return Literal{text, pgtype.Int4OID}, true
	case kind == numberToken && digitsEnd(text, 0) == len(text) && fits(text, 64):
		return Literal{text, pgtype.Int8OID}, true
	case kind == numberToken:
		return Literal{text, pgtype.NumericOID}, true
	case text[0] == '$':
		tag := strings.IndexByte(text[1:], '$') + 2
		return Literal{Text: text[tag : len(text)-tag]}, true
	case text[0] == '\'' && scanQuoted(text, 0, false) == len(text):
		return Literal{Text: strings.ReplaceAll(text[1:len(text)-1], "''", "'")}, true
	}
	return Literal{}, false
}

// hasIntervalFields says whether a table has a column such as "interval day", which reads the constant '1' as a day
// but the parameter '1' as a second.
func hasIntervalFields(r *catalog.Relation) bool {
	return slices.ContainsFunc(r.Columns, func(c *catalog.Column) bool { return strings.HasPrefix(c.Type, "interval ") })
}

// MaxParams is the protocol's limit.
const MaxParams = 1<<16 - 1

// spareParams are left for what a router adds to a statement, such as the time.
const spareParams = 1024

// findValues records the constants that mean the same as parameters. Those are the ones compared with, assigned to
// or listed as values; elsewhere a constant may be a column's position, part of a type, or of no known type.
func (a *analysis) findValues(tree *pg.Node) {
	Walk(tree, func(m message) bool {
		switch n := m.(type) {
		case *pg.A_Expr:
			if list := n.Rexpr.GetList(); list != nil {
				a.noteValues(list.Items...) // the left side may take another type beside each item
			} else {
				a.noteValues(n.Lexpr, n.Rexpr)
			}
		case *pg.UpdateStmt:
			for _, target := range n.TargetList {
				a.noteValues(target.GetResTarget().Val)
			}
		case *pg.SelectStmt:
			for _, row := range n.ValuesLists {
				a.noteValues(row.GetList().GetItems()...)
			}
			if n.GroupClause != nil || n.DistinctClause != nil {
				// The select list and ORDER BY must repeat grouped expressions exactly.
				for _, part := range append([]*pg.Node{n.WhereClause}, n.FromClause...) {
					a.findValues(part)
				}
				return false
			}
		case *pg.InferClause, *pg.TypeName, *pg.SortBy:
			return false
		case *pg.FuncCall:
			if _, name := SplitName(n.Funcname); name == "set_config" && len(n.Args) == 3 {
				a.noteValues(n.Args[1])
			}
			return !n.AggDistinct
		}
		return true
	})
}

// noteValues records those of the nodes that are constants.
func (a *analysis) noteValues(nodes ...*pg.Node) {
	for _, n := range nodes {
		if cast := n.GetTypeCast(); cast != nil && castsAlike(cast) {
			n = cast.Arg
		}
		if c := n.GetAConst(); c != nil && len(a.values) < MaxParams-spareParams-a.plan.Params {
			a.values[int(c.Location)] = true
		}
	}
}

// castsAlike says whether a cast makes the same of a parameter as of a constant. It must have been written after its
// value: date '2020-01-01' takes no parameter.
func castsAlike(cast *pg.TypeCast) bool {
	_, name := SplitName(cast.TypeName.GetNames())
	return cast.Arg.GetAConst() != nil && cast.Arg.GetAConst().Location < cast.TypeName.GetLocation() && TimeWord(cast) == "" &&
		name != "interval" && name != "unknown" && name != "record" && name != "oid" && !strings.HasPrefix(name, "reg")
}
