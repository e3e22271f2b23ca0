package strategy

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Keys says how many rows a write or a locking read can find by a unique key. Each row that it finds, it has as its last writer left it.
// So its snapshot decides only which of those keys it misses.
type Keys struct {
	listed  int   // in its text
	arrays  []int // parameters, from 0, by whose lengths that is multiplied
	Literal bool  // its text has an array as a constant, whose length may differ between statements of one plan
}

// KeysOf returns nil for a statement that may read other rows, volatile functions aside.
func KeysOf(st analyze.Statement, c *catalog.Catalog) *Keys {
	tree, err := st.Tree()
	names := analyze.Find[*pg.RangeVar](tree)
	if err != nil || len(names) != 1 || analyze.Find[*pg.WithClause](tree) != nil {
		return nil
	}
	table := tableOf(names[0], st, c)
	isOther := func(rel *catalog.Relation) bool {
		return rel != table.Root && !slices.Contains(st.Rereads, rel) && !slices.Contains(st.Writes, rel)
	}
	if table == nil || !table.HasRows() || st.StableReads() || len(st.Steady) > 0 || slices.ContainsFunc(st.Reads, isOther) {
		return nil
	}
	switch query := tree.GetSelectStmt(); {
	case tree.GetInsertStmt() != nil: // it finds a conflict with no snapshot
		return &Keys{listed: 1}
	case tree.GetUpdateStmt() != nil:
		return keysIn(tree.GetUpdateStmt().WhereClause, tree.GetUpdateStmt().FromClause, names[0], table)
	case tree.GetDeleteStmt() != nil:
		return keysIn(tree.GetDeleteStmt().WhereClause, tree.GetDeleteStmt().UsingClause, names[0], table)
	case len(query.GetFromClause()) == 1 && query.FromClause[0].GetRangeVar() != nil && !skipsLocked(tree):
		keys := keysIn(query.WhereClause, nil, names[0], table)
		counts := query.LimitCount == nil && query.LimitOffset == nil && analyze.Find[*pg.FuncCall](tree) == nil // or its rows are not those that it locks
		counts = counts && waitsForUpdates(tree)
		if keys != nil && (counts || keys.listed == 1 && keys.arrays == nil && !keys.Literal) {
			return keys
		}
	}
	return nil
}

func keysIn(where *pg.Node, from []*pg.Node, name *pg.RangeVar, table *catalog.Relation) *Keys {
	rows := 1
	for _, item := range from {
		rows *= len(item.GetRangeSubselect().GetSubquery().GetSelectStmt().GetValuesLists())
	}
	given := givenValues(where, name, table)
	for _, key := range table.UniqueKeys {
		keys := &Keys{listed: rows}
		if rows > 0 && key.Plain && !slices.ContainsFunc(key.Columns, func(c *catalog.Column) bool { return !keys.add(given[c]) }) {
			return keys
		}
	}
	return nil
}

// givenValues returns the conditions that compare a column with values that do not come from its table.
func givenValues(where *pg.Node, name *pg.RangeVar, table *catalog.Relation) map[*catalog.Column]*pg.A_Expr {
	columnOf := func(ref *pg.ColumnRef) *catalog.Column {
		if qualifier, column := analyze.SplitName(ref.GetFields()); qualifier == "" || qualifier == name.Relname || qualifier == name.GetAlias().GetAliasname() {
			return table.Column(column)
		}
		return nil
	}
	given := map[*catalog.Column]*pg.A_Expr{}
	for _, term := range analyze.Operands(pg.BoolExprType_AND_EXPR, where) {
		e := term.GetAExpr()
		if _, operator := analyze.SplitName(e.GetName()); operator != "=" {
			continue
		}
		own := slices.DeleteFunc(analyze.Find[*pg.ColumnRef](e), func(ref *pg.ColumnRef) bool { return columnOf(ref) == nil })
		if len(own) == 1 && (own[0] == e.Lexpr.GetColumnRef() || own[0] == e.Rexpr.GetColumnRef() && e.Kind == pg.A_Expr_Kind_AEXPR_OP) {
			given[columnOf(own[0])] = e
		}
	}
	return given
}

// add takes one column's condition, and says whether its values can be counted.
func (k *Keys) add(e *pg.A_Expr) bool {
	values := e.GetRexpr()
	for values.GetTypeCast() != nil {
		values = values.GetTypeCast().Arg
	}
	switch kind := e.GetKind(); {
	case kind == pg.A_Expr_Kind_AEXPR_OP:
	case kind == pg.A_Expr_Kind_AEXPR_IN:
		k.listed *= len(values.GetList().GetItems())
	case kind != pg.A_Expr_Kind_AEXPR_OP_ANY:
		return false
	case values.GetParamRef() != nil:
		k.arrays = append(k.arrays, int(values.GetParamRef().Number)-1)
	case values.GetAConst() != nil:
		k.listed, k.Literal = k.listed*mostElements([]byte(values.GetAConst().GetSval().GetSval()), pgtype.TextFormatCode), true
	case values.GetAArrayExpr() != nil && !slices.ContainsFunc(values.GetAArrayExpr().Elements, mayBeArray):
		k.listed *= len(values.GetAArrayExpr().Elements)
	default:
		return false
	}
	return true
}

// mayBeArray is false for a constant or a parameter that is not cast to one.
func mayBeArray(n *pg.Node) bool {
	if cast := n.GetTypeCast(); cast != nil {
		return cast.TypeName.ArrayBounds != nil || mayBeArray(cast.Arg)
	}
	return n.GetAConst() == nil && n.GetParamRef() == nil
}

// Count returns that number for one execution, or a greater one.
func (k *Keys) Count(q *wire.Query) int {
	n := k.listed
	for _, param := range k.arrays {
		if param >= 0 && param < len(q.Params) && (len(q.ParamFormats) <= 1 || param < len(q.ParamFormats)) { // or the store refuses it
			n = min(n*mostElements(q.Params[param], q.ParamFormat(param)), 1<<30)
		}
	}
	return n
}

func mostElements(array []byte, format int16) int {
	const header = 12 // its dimensions, flags and type; the length of each dimension follows
	switch {
	case format == pgtype.TextFormatCode:
		return 1 + bytes.Count(array, []byte(","))
	case len(array) >= header+4 && binary.BigEndian.Uint32(array) == 1:
		return int(binary.BigEndian.Uint32(array[header:]))
	}
	return len(array)
}
