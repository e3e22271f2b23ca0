package shape

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/txtime"
)

// A transaction may read and change the rows whose inserts it has deferred. No other row can have such a row's unique
// key, or refer to it. So a statement that is confined to that key needs no table: it is evaluated over the rows
// themselves, which travel as parameters.

// Amendment is the rehearsal of an update of one such row. It returns the new row, whether that fits, and the
// RETURNING list; or nothing, if the condition is false.
type Amendment struct {
	Query
	Returns int
}

// Picks says whether one execution of an update is of this row, and of no other.
func (s *Statement) Picks(q *wire.Query, t *Table, row [][]byte) bool {
	if len(s.picks) != 1 {
		return false
	}
	values := t.Texts(row, s.key)
	for i, param := range s.picks[0] {
		if text, ok := paramText(q, param, baseOID(s.key[i])); !ok || values == nil || text != values[i] {
			return false
		}
	}
	return true
}

// RehearseAmendment writes the rehearsal. Its Own needs are the row's values.
func (s *Statement) RehearseAmendment(t *Table, paramOIDs []uint32, source Source) (*Amendment, error) {
	w, u := newWriter(s, t, paramOIDs), s.tree.GetUpdateStmt()
	w.block(u.GetFromClause() != nil, ErrOtherTable)
	w.block(slices.ContainsFunc(t.Columns, (*Column).hasOwnCollation), ErrType) // its checks would take a new value's for an explicit one
	if w.err != nil {
		return nil, w.err
	}
	alias := aliasOf(u.GetRelation())
	row, passes, keeps := w.updated(w.columnsOf(alias), w.evaluateNow)
	w.block(w.fired != nil, ErrTrigger)
	old, stamped := t.image(), t.image() // if the insert must run after all, its stamps fire on the amended row
	w.stamp(stamped, w.stamps(catalog.Insert, nil), w.evaluateNow)
	for i := range stamped {
		w.block(stamped[i] != old[i] && row[i] != old[i] && row[i] != stamped[i], ErrTrigger)
	}
	returning := w.returning(alias)
	w.query.SQL = fmt.Sprintf("SELECT %s FROM (SELECT %s, %s AND %s AND %s AS cleave_fits FROM (SELECT %s) cleave_old WHERE %s OFFSET 0) cleave_new",
		strings.Join(slices.Concat(w.values(), []string{"cleave_fits"}, returning), ", "), w.selectList(row), passes+" AND "+keeps,
		may("UPDATE", t.Table), may("SELECT", t.Table), w.selectList(w.ownRow(t, 0)), w.now(u.GetWhereClause(), w.columnsOf(alias)))
	w.resolve(source)
	return &Amendment{w.query, len(returning)}, w.err
}

// ownRow returns a row whose values are the Own needs from first on.
func (w *writer) ownRow(t *Table, first int) image {
	row := make(image, len(t.Columns))
	for i, c := range t.Columns {
		if row[i] = c.assign("NULL", c.Base); c.Portable {
			row[i] = c.assign(w.need(Need{Kind: Own, Index: first + i})+"::"+c.Base, c.Base)
		}
	}
	return row
}

// Reading is what is known of a query before its parameters are.
type Reading struct {
	*Statement
	Tables []*catalog.Relation // in the order of its FROM list

	names  []*pg.RangeVar
	bounds []bound
	links  []link
	equal  [][2]int // parameters that its condition requires to be equal
	never  bool     // its condition is false
}

// place is a column of one of the query's tables.
type place struct {
	table  int
	column *catalog.Column
}

// bound says that no row counts unless its column equals a parameter.
type bound struct {
	place
	param int
}

// link is an equality between two tables. In a left join, b is of the optional one.
type link struct {
	a, b place
	left bool
}

// Reading returns nil unless the statement is a plain query of tables and their inner and left joins.
func (s *Statement) Reading() *Reading {
	query := s.tree.GetSelectStmt()
	r := &Reading{Statement: s}
	if query.GetWithClause() != nil || query.GetIntoClause() != nil || len(analyze.Find[*pg.SubLink](s.tree)) > 0 ||
		slices.ContainsFunc(query.GetFromClause(), func(n *pg.Node) bool { return !r.join(n) }) {
		return nil
	}
	for _, term := range analyze.Operands(pg.BoolExprType_AND_EXPR, query.GetWhereClause()) {
		left, right := equality(term)
		for _, sides := range [][2]*pg.Node{{left, right}, {right, left}} {
			if at, ok := r.place(sides[0]); ok && parameter(sides[1]) >= 0 {
				r.bounds = append(r.bounds, bound{at, parameter(sides[1])})
			}
		}
		if left.GetParamRef() != nil && right.GetParamRef() != nil {
			r.equal = append(r.equal, [2]int{parameter(left), parameter(right)})
		}
		a, b, truth := left.GetAConst().GetIval(), right.GetAConst().GetIval(), term.GetAConst().GetBoolval()
		r.never = r.never || a != nil && b != nil && a.GetIval() != b.GetIval() || truth != nil && !truth.GetBoolval()
		r.link(term, -1)
	}
	return r
}

func equality(term *pg.Node) (left, right *pg.Node) {
	e := term.GetAExpr()
	_, operator := analyze.SplitName(e.GetName())
	switch items := e.GetRexpr().GetList().GetItems(); {
	case operator == "=" && e.GetKind() == pg.A_Expr_Kind_AEXPR_OP:
		return e.GetLexpr(), e.GetRexpr()
	case operator == "=" && e.GetKind() == pg.A_Expr_Kind_AEXPR_IN && len(items) == 1:
		return e.GetLexpr(), items[0]
	}
	return nil, nil
}

func (r *Reading) join(n *pg.Node) bool {
	if name := n.GetRangeVar(); name != nil {
		r.Tables, r.names = append(r.Tables, target(name, r.plan, r.catalog)), append(r.names, name)
		return r.Tables[len(r.Tables)-1] != nil && name.GetAlias().GetColnames() == nil
	}
	j := n.GetJoinExpr()
	left := j.GetJointype() == pg.JoinType_JOIN_LEFT
	if !left && j.GetJointype() != pg.JoinType_JOIN_INNER || j.GetAlias() != nil || j.GetRarg().GetRangeVar() == nil ||
		!r.join(j.GetLarg()) || !r.join(j.GetRarg()) {
		return false
	}
	optional := -1
	if left {
		optional = len(r.Tables) - 1
	}
	for _, term := range analyze.Operands(pg.BoolExprType_AND_EXPR, j.GetQuals()) {
		r.link(term, optional)
	}
	return true
}

func (r *Reading) link(term *pg.Node, optional int) {
	left, right := equality(term)
	a, okA := r.place(left)
	b, okB := r.place(right)
	if a.table == optional {
		a, b = b, a
	}
	if okA && okB && (optional < 0 || b.table == optional) && family(baseOID(a.column)) == family(baseOID(b.column)) {
		r.links = append(r.links, link{a, b, optional >= 0})
	}
}

func (r *Reading) place(n *pg.Node) (at place, ok bool) {
	qualifier, name := analyze.SplitName(n.GetColumnRef().GetFields())
	for i, table := range r.Tables {
		if c := table.Column(name); c != nil && (qualifier == "" || qualifier == aliasOf(r.names[i])) {
			if ok { // as after USING, where it is of the left table alone
				return at, false
			}
			at, ok = place{i, c}, true
		}
	}
	return at, ok
}

// Owner says whether a transaction has inserted the row with a value in a column.
type Owner func(*catalog.Relation, *catalog.Column, string) bool

// ChangesOwn says whether one execution of an update picks such a row, and its text and its stable triggers can read no other.
func (s *Statement) ChangesOwn(q *wire.Query, owns Owner) bool {
	if len(s.picks) != 1 || len(s.key) != 1 || s.tree.GetUpdateStmt().GetFromClause() != nil || mayReadMore(s.tree, s.plan) {
		return false
	}
	text, ok := paramText(q, s.picks[0][0], baseOID(s.key[0]))
	return ok && owns(s.Table, s.key[0], text)
}

// Sorts says whether the query has ORDER BY.
func (r *Reading) Sorts() bool { return r.tree.GetSelectStmt().GetSortClause() != nil }

// Confined says, by table, whether one execution can return nothing of any other row than the transaction's own.
// Childless says that no other row refers to its new parent, as one may that was loaded with the keys off.
func (r *Reading) Confined(q *wire.Query, owns Owner, childless func(*catalog.ForeignKey, string) bool) []bool {
	if r.never || slices.ContainsFunc(r.equal, func(pair [2]int) bool { return unequal(q, pair[0], pair[1]) }) {
		return slices.Repeat([]bool{true}, len(r.Tables))
	}
	type binding struct {
		value    string
		required bool // of every result, and not only of those that have a row of the table
	}
	known := map[place]binding{}
	for _, b := range r.bounds {
		if text, ok := paramText(q, b.param, baseOID(b.column)); ok {
			known[b.place] = binding{text, true}
		}
	}
	for range r.links {
		for _, l := range r.links {
			a, b := known[l.a], known[l.b]
			if b.required {
				known[l.a] = b
			} else if _, bound := known[l.a]; bound {
				known[l.b] = binding{a.value, !l.left}
			}
		}
	}
	confined := make([]bool, len(r.Tables))
	for at, b := range known {
		table, only := r.Tables[at.table], []*catalog.Column{at.column}
		confined[at.table] = confined[at.table] ||
			slices.ContainsFunc(table.UniqueKeys, func(k *catalog.UniqueKey) bool {
				return k.Plain && slices.Equal(k.Columns, only) && owns(table, at.column, b.value)
			}) ||
			slices.ContainsFunc(table.ForeignKeys, func(k *catalog.ForeignKey) bool {
				return k.Validated && slices.Equal(k.ChildColumns, only) && owns(k.Parent, k.ParentColumns[0], b.value) && childless(k, b.value)
			})
	}
	return confined
}

func unequal(q *wire.Query, i, j int) bool {
	whole := func(i int) (string, bool) {
		text, ok := paramText(q, i, pgtype.Int8OID)
		return text, ok && i < len(q.ParamOIDs) && q.ParamOIDs[i] != 0
	}
	a, okA := whole(i)
	b, okB := whole(j)
	return okA && okB && a != b
}

// Stored is the count of a table that a query is to read itself.
const Stored = -1

// Rehearse writes the query over so many rows of each table. Its Own needs are all their values, one row after another.
// It fails unless the role may read the tables.
func (r *Reading) Rehearse(tables []*Table, counts []int, paramOIDs []uint32, source Source) (*Query, error) {
	w, tree := newWriter(r.Statement, nil, paramOIDs), proto.CloneOf(r.tree)
	if reads, _ := txtime.Replace(proto.CloneOf(tree), "$1"); reads {
		_, err := txtime.Replace(tree, w.need(Need{Kind: Time}))
		w.note(err)
	}
	for _, call := range analyze.Find[*pg.FuncCall](tree) {
		w.block(w.call(call) != "", ErrUnknownCode)
	}
	for _, cast := range analyze.Find[*pg.TypeCast](tree) {
		w.checkCast(cast)
	}
	for _, ref := range analyze.Find[*pg.ColumnRef](tree) { // a whole row would be of another type, and f in t.f could be a function
		_, name := analyze.SplitName(ref.GetFields())
		w.block(name != "" && !slices.ContainsFunc(tables, func(t *Table) bool { return t.index(name) >= 0 }), ErrWholeRow)
	}
	w.block(w.mayBeTime(), ErrTimeWord)
	next, values := 0, 0
	analyze.Replace(tree, func(n *pg.Node) *pg.Node {
		if n.GetRangeVar() == nil {
			return nil
		}
		t, count := tables[next], counts[next]
		if w.admit(t, false); count == Stored {
			next++
			return n
		}
		var nulls []string
		for _, c := range t.Columns {
			nulls = append(nulls, c.assign("NULL", c.Base)+" AS "+c.Quoted)
		}
		rows := []string{"SELECT " + strings.Join(nulls, ", ") + " WHERE false"}
		for range count {
			rows, values = append(rows, "SELECT "+strings.Join(w.ownRow(t, values), ", ")), values+len(t.Columns)
		}
		next++
		source := w.parse("(" + strings.Join(rows, " UNION ALL ") + ")").GetSubLink().GetSubselect()
		return &pg.Node{Node: &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: source, Alias: &pg.Alias{Aliasname: aliasOf(n.GetRangeVar())}}}}
	})
	if w.err == nil {
		sql, err := analyze.Print(tree)
		w.query.SQL = sql
		w.note(err)
	}
	w.resolve(source)
	return &w.query, w.err
}

// MayReadSQL returns a query that says whether the role may read the tables.
func (r *Reading) MayReadSQL() string {
	var terms []string
	for _, table := range r.Tables {
		terms = append(terms, may("SELECT", table.Qualified))
	}
	return "SELECT " + strings.Join(terms, " AND ")
}
