package shape

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Kind is what a recognized statement does.
type Kind int

// The kinds.
const (
	Insert Kind = iota + 1 // of a list of values
	Update                 // of rows that a unique key picks
	Lock                   // SELECT ... FOR UPDATE or DELETE of such rows
	Read                   // a SELECT from tables and their joins
	Draw                   // a SELECT of nextval alone; its Table is the sequence
	Recall                 // a SELECT of currval or lastval alone
)

// Statement is what the catalog alone tells of a statement whose values are parameters.
type Statement struct {
	SQL        string
	Kind       Kind
	Table      *catalog.Relation // nil for a Read
	Returns    bool
	ChangesKey bool // it deletes its rows, or sets a column that names them

	plan     *analyze.Plan
	catalog  *catalog.Catalog
	tree     *pg.Node
	key      []*catalog.Column // that picks the rows
	keyTerms []*pg.Node
	nested   bool    // it has a subquery
	picks    [][]int // for each row, the parameters that hold its key; nil if the text does not tell
}

// Recognize returns nil if the statement is of no Kind.
func Recognize(sql string, plan *analyze.Plan, cat *catalog.Catalog) *Statement {
	tree, err := analyze.Statement{SQL: sql}.Tree()
	if err != nil {
		return nil
	}
	s := &Statement{SQL: sql, plan: plan, catalog: cat, tree: tree, Returns: len(analyze.Results(tree)) > 0, nested: analyze.Find[*pg.SubLink](tree) != nil}
	insert, update, remove, query := tree.GetInsertStmt(), tree.GetUpdateStmt(), tree.GetDeleteStmt(), tree.GetSelectStmt()
	switch {
	case insert != nil && listsValues(insert):
		s.Kind, s.Table = Insert, target(insert.GetRelation(), plan, cat)
	case update != nil && update.GetWithClause() == nil && s.findKey(update.GetRelation(), update.GetWhereClause(), update.GetFromClause()):
		s.Kind = Update
		s.ChangesKey = slices.ContainsFunc(update.GetTargetList(), func(set *pg.Node) bool {
			return slices.Contains(RowKey(s.Table), s.Table.Column(set.GetResTarget().GetName()))
		})
	case remove != nil && s.findKey(remove.GetRelation(), remove.GetWhereClause(), remove.GetUsingClause()):
		s.Kind, s.ChangesKey = Lock, true
	case waitsForRows(query) && s.findKey(query.GetFromClause()[0].GetRangeVar(), query.GetWhereClause(), nil):
		s.Kind = Lock
	case query != nil && len(query.GetLockingClause()) == 0 && len(query.GetFromClause()) > 0:
		s.Kind, s.Table = Read, nil
		return s
	case plan.LastValue && s.onlyCalls(query, "currval", "lastval"):
		s.Kind, s.Table = Recall, nil
		return s
	case len(plan.Sequences) == 1 && len(query.GetTargetList()) == 1 && s.onlyCalls(query, "nextval"):
		s.Kind, s.Table = Draw, plan.Sequences[0]
	}
	if s.Kind == 0 || s.Table == nil {
		return nil
	}
	return s
}

// onlyCalls says whether a query is no more than a list of calls of these built-in functions, with constants.
func (s *Statement) onlyCalls(query *pg.SelectStmt, names ...string) bool {
	list := query.GetTargetList()
	for _, item := range list {
		call := item.GetResTarget().GetVal().GetFuncCall()
		schema, name := analyze.SplitName(call.GetFuncname())
		if !slices.Contains(names, name) || slices.ContainsFunc(call.GetArgs(), func(n *pg.Node) bool {
			_, ok := stringConstant(n)
			return !ok
		}) ||
			slices.ContainsFunc(s.catalog.Functions(s.plan.Path, schema, name), func(f *catalog.Function) bool { return !f.Builtin }) {
			return false
		}
	}
	return proto.Equal(query, &pg.SelectStmt{TargetList: list, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT})
}

func listsValues(in *pg.InsertStmt) bool {
	source, conflict := in.GetSelectStmt().GetSelectStmt(), in.GetOnConflictClause()
	return (source == nil || len(source.GetValuesLists()) > 0) && in.GetWithClause() == nil && source.GetWithClause() == nil &&
		source.GetLimitCount() == nil && source.GetLimitOffset() == nil && source.GetSortClause() == nil &&
		(conflict == nil || conflict.GetAction() == pg.OnConflictAction_ONCONFLICT_NOTHING)
}

func waitsForRows(query *pg.SelectStmt) bool {
	if len(query.GetLockingClause()) != 1 || len(query.GetFromClause()) != 1 {
		return false
	}
	lock := query.GetLockingClause()[0].GetLockingClause()
	return lock.GetStrength() >= pg.LockClauseStrength_LCS_FORNOKEYUPDATE && lock.GetWaitPolicy() == pg.LockWaitPolicy_LockWaitBlock
}

// findKey looks for conditions that give every column of a unique key its values.
func (s *Statement) findKey(name *pg.RangeVar, where *pg.Node, from []*pg.Node) bool {
	if name == nil {
		return false
	}
	if s.Table = target(name, s.plan, s.catalog); s.Table == nil || RowKey(s.Table) == nil {
		return false
	}
	terms, values := map[*catalog.Column]*pg.Node{}, map[*catalog.Column]*pg.Node{}
	for _, term := range analyze.Operands(pg.BoolExprType_AND_EXPR, where) {
		e := term.GetAExpr()
		if _, operator := analyze.SplitName(e.GetName()); operator != "=" || e.GetKind() > pg.A_Expr_Kind_AEXPR_OP_ANY && e.GetKind() != pg.A_Expr_Kind_AEXPR_IN {
			continue
		}
		for _, sides := range [][2]*pg.Node{{e.GetLexpr(), e.GetRexpr()}, {e.GetRexpr(), e.GetLexpr()}} {
			if c := s.columnOf(sides[0].GetColumnRef(), name); c != nil && !s.readsRow(sides[1], name) {
				terms[c], values[c] = term, sides[1]
			}
		}
	}
	for _, key := range s.Table.UniqueKeys {
		if key.Plain && (s.key == nil || slices.Equal(key.Columns, RowKey(s.Table))) &&
			!slices.ContainsFunc(key.Columns, func(c *catalog.Column) bool { return terms[c] == nil }) {
			s.key = key.Columns
		}
	}
	var lists [][]int
	for _, c := range s.key {
		s.keyTerms, lists = append(s.keyTerms, terms[c]), append(lists, paramsBehind(terms[c].GetAExpr().GetKind(), values[c], from))
	}
	s.picks = zip(lists)
	return s.key != nil
}

// LocksAllKeys says whether an Update or a Lock takes each row that its key names, whatever else that row holds.
func (s *Statement) LocksAllKeys() bool {
	update, remove, query := s.tree.GetUpdateStmt(), s.tree.GetDeleteStmt(), s.tree.GetSelectStmt()
	where := cmp.Or(update.GetWhereClause(), remove.GetWhereClause(), query.GetWhereClause())
	return len(analyze.Operands(pg.BoolExprType_AND_EXPR, where)) == len(s.keyTerms) && !s.Table.RowSecurity &&
		query.GetLimitOffset() == nil && (query.GetLimitCount() == nil || len(s.picks) == 1)
}

// columnOf returns the column of the statement's table that a reference means, or nil.
func (s *Statement) columnOf(ref *pg.ColumnRef, table *pg.RangeVar) *catalog.Column {
	if qualifier, name := analyze.SplitName(ref.GetFields()); qualifier == "" || qualifier == aliasOf(table) {
		return s.Table.Column(name)
	}
	return nil
}

func (s *Statement) readsRow(n *pg.Node, table *pg.RangeVar) bool {
	return slices.ContainsFunc(analyze.Find[*pg.ColumnRef](n), func(ref *pg.ColumnRef) bool { return s.columnOf(ref, table) != nil })
}

// paramsBehind returns the parameters that a column is compared with: one, a list, or a column of a list of values.
func paramsBehind(how pg.A_Expr_Kind, value *pg.Node, from []*pg.Node) (params []int) {
	values := []*pg.Node{value}
	switch {
	case how == pg.A_Expr_Kind_AEXPR_OP_ANY:
		values = value.GetAArrayExpr().GetElements()
	case how == pg.A_Expr_Kind_AEXPR_IN:
		values = value.GetList().GetItems()
	case value.GetColumnRef() != nil && len(from) == 1:
		_, name := analyze.SplitName(value.GetColumnRef().GetFields())
		source := from[0].GetRangeSubselect()
		at := slices.IndexFunc(source.GetAlias().GetColnames(), func(n *pg.Node) bool { return n.GetString_().GetSval() == name })
		values = nil
		for _, row := range source.GetSubquery().GetSelectStmt().GetValuesLists() {
			if items := row.GetList().GetItems(); at >= 0 && at < len(items) {
				values = append(values, items[at])
			}
		}
	}
	for _, v := range values {
		if params = append(params, parameter(v)); parameter(v) < 0 {
			return nil
		}
	}
	return params
}

// parameter returns the number of a parameter, from 0, or -1. It may have a cast that changes no key.
func parameter(n *pg.Node) int {
	if cast := n.GetTypeCast(); cast != nil {
		_, name := analyze.SplitName(cast.GetTypeName().GetNames())
		if cast.GetTypeName().GetTypmods() != nil || !slices.Contains([]string{"int2", "int4", "int8", "uuid", "text", "varchar"}, name) {
			return -1
		}
		n = cast.GetArg()
	}
	return int(n.GetParamRef().GetNumber()) - 1
}

// zip turns the values of each column into the keys of each row. A single value goes with every row.
func zip(lists [][]int) (rows [][]int) {
	n := 0
	for _, list := range lists {
		if len(list) == 0 || len(list) > 1 && n > 1 {
			return nil
		}
		n = max(n, len(list))
	}
	for i := range n {
		var row []int
		for _, list := range lists {
			row = append(row, list[min(i, len(list)-1)])
		}
		rows = append(rows, row)
	}
	return rows
}

// Arbitrates says whether an insert's ON CONFLICT clause is sure to cover a key.
func (s *Statement) Arbitrates(key *catalog.UniqueKey) bool {
	target := s.tree.GetInsertStmt().GetOnConflictClause().GetInfer()
	return target == nil || target.GetConname() == key.Name ||
		slices.EqualFunc(target.GetIndexElems(), key.Columns, func(n *pg.Node, c *catalog.Column) bool { return n.GetIndexElem().GetName() == c.Name })
}

// RowCount is how many rows an insert has.
func (s *Statement) RowCount() int {
	return max(len(s.tree.GetInsertStmt().GetSelectStmt().GetSelectStmt().GetValuesLists()), 1)
}

// Key returns the columns that pick its rows. For each row it returns the parameters that hold their values, if the text tells.
func (s *Statement) Key() (columns []*catalog.Column, rows [][]int) { return s.key, s.picks }

// Rows names the rows that one execution picks, if its parameters tell. Exact says that these are their RowNames.
// Any other name is the same for all who spell the key alike, and is no row's.
func (s *Statement) Rows(store string, q *wire.Query) (names []string, exact bool) {
	exact = true
	for _, params := range s.picks {
		key, named := make([][]byte, len(params)), slices.Equal(s.key, RowKey(s.Table))
		for i, param := range params {
			text, ok := paramText(q, param, baseOID(s.key[i]))
			if key[i] = q.Params[param]; ok {
				key[i], ok = Binary(baseOID(s.key[i]), text)
			}
			named = named && ok
		}
		if exact = exact && named; !named {
			key = slices.Concat(key, slices.Repeat([][]byte{[]byte(s.key[0].Name)}, len(RowKey(s.Table)))) // longer than any RowKey
		}
		names = append(names, RowName(store, s.Table.Qualified, key))
	}
	return names, exact && names != nil
}

// RowWithKey returns the RowName that a value of some type would have as the table's key, or "".
func (s *Statement) RowWithKey(store string, typeOID uint32, value []byte) string {
	text, ok := Text(typeOID, value)
	if key := RowKey(s.Table); ok && len(key) == 1 {
		if value, ok = Binary(baseOID(key[0]), text); ok {
			return RowName(store, s.Table.Qualified, [][]byte{value})
		}
	}
	return ""
}

// PicksOne says whether one execution of an update can read and change no row but the one that has certain values of a unique key.
// Its stored functions are left to the caller.
func (s *Statement) PicksOne(q *wire.Query) bool {
	return s.Kind == Update && len(s.picks) == 1 && s.PicksOnly(q)
}

// PicksOnly is PicksOne for any number of rows, and for a query that locks them too.
// That must not sort them, which it would do by the versions that it finds before it waits.
func (s *Statement) PicksOnly(q *wire.Query) bool {
	if len(s.picks) > 1 && s.tree.GetSelectStmt().GetSortClause() != nil {
		return false
	}
	if len(s.picks) == 0 || s.tree.GetDeleteStmt() != nil || s.tree.GetSelectStmt().GetWithClause() != nil || s.tree.GetUpdateStmt().GetFromClause() != nil || s.nested ||
		s.Table.RowSecurity || s.Table.HasRules || len(s.Table.Children) > 0 && s.Table.Kind != catalog.PartitionedTable {
		return false
	}
	for _, params := range s.picks {
		for i, param := range params {
			if _, exact := paramText(q, param, baseOID(s.key[i])); !exact || s.key[i].Collation != "" {
				return false
			}
		}
	}
	return true
}

// paramText returns a parameter that is compared with a column, spelt as Text spells the column's values.
func paramText(q *wire.Query, i int, column uint32) (string, bool) {
	value, declared := q.Params[i], uint32(0)
	if i < len(q.ParamOIDs) {
		declared = q.ParamOIDs[i]
	}
	switch size := slices.Index([]int{2, 4, 8}, len(value)); {
	case value == nil || family(column) == 0 || declared != 0 && family(declared) != family(column):
		return "", false
	case q.ParamFormat(i) == pgtype.TextFormatCode:
		value, ok := Binary(family(column), string(value))
		text, _ := Text(family(column), value)
		return text, ok
	case family(column) == pgtype.Int8OID && size >= 0:
		return Text(integers[size], value)
	}
	return Text(column, value)
}
