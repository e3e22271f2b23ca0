package shape

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

// A row that is on loan is its stored version, with a Value laid over it. A store evaluates the borrower's statement over that. It
// also returns a sight: the columns that the statement has read, as one string of bytes. Whoever later locks the row compares that,
// at the statement's place among the row's updates.

// maxLent bounds the rows of such a statement.
const maxLent = 16

// Value has some columns of a row in binary form, by their numbers. A negated number says that a trigger may have set that column.
type Value = map[int][]byte

// Loan is the rehearsal of an update or a query of rows that are on loan.
type Loan struct {
	Query
	Table     *Table
	Update    *Probe     // nil for a query
	Reckoning *Reckoning // nil if only a store can evaluate it
	Width     int        // how many columns it returns
	Returns   int        // how many of the last ones are the statement's results

	// A batch compares a sight as it would apply an update that must miss its row. The second is for a table whose triggers it fires.
	Sight, FiredSight *Probe
	// LockSQL takes a sight and a row's key. It locks and returns the row if that is so.
	LockSQL string
	LookSQL string // takes the key, and returns a sight of the stored row

	key        []Field
	picks      int
	read, kept []*Column // those of a sight, and those that an Outcome's Value takes from the statement
}

// Outcome is what a statement makes of one such row.
type Outcome struct {
	Step
	Sight     []byte
	Returning [][]byte

	kept [][]byte
}

// lending is the parts of such a rehearsal. Its expressions name the row's columns by ColumnName.
type lending struct {
	*writer
	alias, from    string
	keyTerms       []string
	inputs         []string
	allowed, holds string
	row            image // after the statement
	results        []string
	tail           string
}

const errNotLent Obstacle = "it does more with its rows than to pick them by their key and work out values"

// Keyed returns a Read as if it locked its rows, or nil unless a key picks them from one table.
func (s *Statement) Keyed() *Statement {
	keyed, query := *s, s.tree.GetSelectStmt()
	if keyed.Kind = Lock; len(query.GetFromClause()) != 1 || !keyed.findKey(query.GetFromClause()[0].GetRangeVar(), query.GetWhereClause(), nil) {
		return nil
	}
	return &keyed
}

// RehearseLoan writes the rehearsal of an Update, or of a Lock that is a query.
func (s *Statement) RehearseLoan(t *Table, paramOIDs []uint32, source Source) (*Loan, error) {
	if t.RowSecurity { // a batch compares a sight without its client's settings
		return nil, errRowSecurity
	}
	l := &Loan{Table: t, picks: len(s.picks)}
	if s.Kind != Update {
		return l, l.write(s.lendToQuery(t, paramOIDs), source)
	}
	silent := *s
	silent.tree = proto.CloneOf(s.tree)
	silent.tree.GetUpdateStmt().ReturningList = nil
	var err error
	if l.Update, err = silent.RehearseUpdate(t, paramOIDs, source); err != nil {
		return nil, err
	}
	w := l.Update.lending
	w.Statement = s
	for _, item := range w.returning(aliasOf(s.tree.GetUpdateStmt().GetRelation())) {
		w.block(slices.ContainsFunc(l.Update.Touched, func(number int) bool { return strings.Contains(item, ColumnName(number)) }), errTouches)
		w.results = append(w.results, w.of(item, w.row))
	}
	return l, l.write(w, source)
}

func (s *Statement) lendToQuery(t *Table, paramOIDs []uint32) lending {
	query := s.tree.GetSelectStmt()
	w := lending{writer: newWriter(s, t, paramOIDs), row: t.image()}
	w.block(!proto.Equal(query, &pg.SelectStmt{
		TargetList: query.GetTargetList(), FromClause: query.GetFromClause(), WhereClause: query.GetWhereClause(), SortClause: query.GetSortClause(),
		LimitCount: query.GetLimitCount(), LimitOption: query.GetLimitOption(), LockingClause: query.GetLockingClause(), Op: query.GetOp(),
	}) || query.GetFromClause()[0].GetRangeVar().GetAlias().GetColnames() != nil, errNotLent)
	if w.repeats = true; w.err != nil {
		return w
	}
	alias := aliasOf(query.GetFromClause()[0].GetRangeVar())
	resolve := w.columnsOf(alias)
	w.alias = w.quote(alias)
	w.from, w.holds, w.results = t.Table+" "+w.alias, w.now(query.GetWhereClause(), resolve), w.returning(alias)
	w.allowed = mayWrite + " AND " + t.opens("UPDATE") + " AND " + may("SELECT", t.Table)
	for _, term := range s.keyTerms {
		w.keyTerms = append(w.keyTerms, w.now(term, func(*pg.ColumnRef) string { return "" }))
	}
	var order []string
	for _, item := range query.GetSortClause() { // a name could be a result's
		by := item.GetSortBy()
		_, name := analyze.SplitName(by.GetNode().GetColumnRef().GetFields())
		w.block(name == "" || by.GetUseOp() != nil || by.GetSortbyNulls() != pg.SortByNulls_SORTBY_NULLS_DEFAULT || w.mayRename(name), errNotLent)
		if order = append(order, w.now(by.GetNode(), resolve)); by.GetSortbyDir() == pg.SortByDir_SORTBY_DESC {
			order[len(order)-1] += " DESC"
		}
	}
	if order != nil {
		w.tail = " ORDER BY " + strings.Join(order, ", ")
	}
	if query.GetLimitCount() != nil {
		w.holds += fmt.Sprintf(" AND %s >= %d", w.now(query.GetLimitCount(), w.noColumns), len(s.picks))
	}
	return w
}

// mayRename says whether a result that is not the column of some name could be called so.
func (w *writer) mayRename(column string) bool {
	return slices.ContainsFunc(analyze.Results(w.tree), func(item *pg.Node) bool {
		value := item.GetResTarget().GetVal()
		if _, name := analyze.SplitName(value.GetColumnRef().GetFields()); item.GetResTarget().GetName() != "" {
			return item.GetResTarget().GetName() == column && name != column
		}
		return value.GetColumnRef() == nil && value.GetAExpr().GetKind() != pg.A_Expr_Kind_AEXPR_OP
	})
}

func (w *writer) quote(name string) string {
	return strings.Trim(w.print(pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name)}, 0)), "()")
}

// write puts the parts together, and has a store parse the whole.
func (l *Loan) write(w lending, source Source) error {
	if w.block(l.picks > maxLent, "it has too many rows"); w.err != nil {
		return w.err
	}
	t, used := l.Table, w.holds+strings.Join(w.results, "")+w.tail
	for i, c := range t.Columns {
		if w.row[i] != ColumnName(c.Number) {
			used += w.row[i]
		}
	}
	inner := []string{takenSQL(w.alias)}
	var keys, kept []string
	for _, i := range t.indexes(RowKey(w.Table)) {
		l.key, keys = append(l.key, field(t.Columns[i])), append(keys, ColumnName(t.Columns[i].Number))
		w.block(field(t.Columns[i]).Carrier == 0, errType)
	}
	for i, c := range t.Columns {
		name := ColumnName(c.Number)
		reads, whole := strings.Contains(used, name), slices.Contains(integers, c.BaseOID) // a later statement may be reckoned from those
		if reads {
			w.block(!c.Portable, errType)
			l.read = append(l.read, c)
		}
		if slices.Contains(keys, name) {
			inner = append(inner, fmt.Sprintf("%s.%s AS %s", w.alias, c.Quoted, name))
		} else if reads || whole {
			inner = append(inner, w.overlay(c)+" AS "+name)
		}
		if w.row[i] != name || whole {
			l.kept, kept = append(l.kept, c), append(kept, w.row[i])
		}
	}
	for i, input := range w.inputs {
		inner, keys = append(inner, input+" AS "+InputName(i)), append(keys, InputName(i))
	}
	sight := l.sightOf(func(c *Column) string { return ColumnName(c.Number) })
	list := slices.Concat(keys, []string{w.allowed, "cleave_taken", CountColumns(literal.Text(t.Table)), sight}, kept, w.results)
	w.query.SQL = fmt.Sprintf("SELECT %s FROM (SELECT %s FROM %s WHERE %s OFFSET 0) cleave_row WHERE %s%s",
		strings.Join(list, ", "), strings.Join(inner, ", "), w.from, strings.Join(w.keyTerms, " AND "), w.holds, w.tail)
	if l.Query, l.Width, l.Returns = w.query, len(list), len(w.results); w.err != nil {
		return w.err
	}
	l.writeSights(w.writer, sight)
	types, err := source.Describe(l.SQL, l.oids)
	if err == nil {
		l.Reckoning = l.reckon(w, kept, types)
	}
	return err
}

// overlay returns a column of the row as it is lent.
func (w lending) overlay(c *Column) string {
	var text strings.Builder
	for n, params := range w.picks {
		index := n*maxColumns + c.Number
		text.WriteString(" WHEN " + w.need(Need{Kind: Lent, Index: index}))
		for i := 0; len(w.picks) > 1 && i < len(params); i++ {
			fmt.Fprintf(&text, " AND %s.%s = $%d", w.alias, w.key[i].Quoted, params[i]+1)
		}
		fmt.Fprintf(&text, " THEN %s::%s", w.need(Need{Kind: Own, Index: index}), c.Base)
	}
	return fmt.Sprintf("CASE%s ELSE %s.%s END", text.String(), w.alias, c.Quoted)
}

// maxColumns is over PostgreSQL's limit.
const maxColumns = 2048

func (l *Loan) sightOf(spell func(*Column) string) string {
	items := make([]string, len(l.read))
	for i, c := range l.read {
		if items[i] = spell(c) + "::" + c.Base; c.Category == "E" { // whose OID differs by store
			items[i] += "::pg_catalog.text"
		}
	}
	return "pg_catalog.record_send(ROW(" + strings.Join(items, ", ") + "))"
}

func (l *Loan) writeSights(w *writer, sight string) {
	change := Change{
		Key: l.key, Inputs: []Field{{Type: "pg_catalog.bytea", Carrier: pgtype.ByteaOID}}, Passes: "true",
		Guard: fmt.Sprintf("(%s OPERATOR(pg_catalog.<>) %s)", sight, InputName(0)),
	}
	for _, c := range l.read {
		change.Image = append(change.Image, field(c))
	}
	fired := change
	fired.Firing = &Firing{Time: -1}
	if i := slices.IndexFunc(l.Table.Columns, func(c *Column) bool { return !c.Generated && !c.Identity }); i >= 0 {
		fired.Firing.Named = []string{l.Table.Columns[i].Quoted}
	}
	l.Sight = &Probe{Table: l.Table, Spec: &Spec{Target: l.Table.Target, Update: &change}}
	l.FiredSight = &Probe{Table: l.Table, Spec: &Spec{Target: l.Table.Target, Update: &fired}}

	stored := l.sightOf(func(c *Column) string { return c.Quoted })
	byKey := func(first int) string {
		terms := make([]string, len(l.key))
		for i, f := range l.key {
			terms[i] = fmt.Sprintf("%s OPERATOR(pg_catalog.=) $%d::%s", f.Quoted, first+i, f.Type)
		}
		return "FROM " + l.Table.Table + " WHERE " + strings.Join(terms, " AND ")
	}
	strength := "NO KEY UPDATE"
	if locks := analyze.Find[*pg.LockingClause](w.tree); len(locks) > 0 && locks[0].GetStrength() == pg.LockClauseStrength_LCS_FORUPDATE {
		strength = "UPDATE"
	}
	l.LockSQL = fmt.Sprintf("SELECT %s AND %s OPERATOR(pg_catalog.=) $1::pg_catalog.bytea FOR %s", byKey(2), stored, strength)
	l.LookSQL = fmt.Sprintf("SELECT %s %s", stored, byKey(1))
}

// Knows is false if the statement reads a column that a trigger may have set.
func (l *Loan) Knows(v Value) bool {
	return !slices.ContainsFunc(l.read, func(c *Column) bool { _, touched := v[-c.Number]; return touched })
}

// HasTouched says whether a trigger may have set any column.
func HasTouched(v Value) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(v)), func(number int) bool { return number < 0 })
}

// Supply returns a Lent or an Own need. It takes the values of the statement's rows, in the order of their names.
func (l *Loan) Supply(values []Value, need Need) []byte {
	value, lent := values[need.Index/maxColumns][need.Index%maxColumns]
	if need.Kind == Lent {
		return fmt.Append(nil, lent)
	}
	return value
}

// Read interprets the rehearsal's result. It returns nil unless the statement is allowed, and has taken each of its rows once and with no fault.
func (l *Loan) Read(result wire.Result) []Outcome {
	if len(result.Rows) != l.picks {
		return nil
	}
	outcomes, flags := make([]Outcome, l.picks), l.Width-l.Returns-len(l.kept)-4
	for i, fields := range result.Rows {
		o := Outcome{Sight: fields[flags+3], kept: fields[flags+4:], Returning: fields[l.Width-l.Returns:], Step: Step{
			Row: RowName(l.Table.Store, l.Table.Table, fields[:len(l.key)]), Inputs: fields[len(l.key):flags], Matches: true,
			Taken: IsTrue(fields[flags+1]), Columns: int(binary.BigEndian.Uint16(fields[flags+2])),
		}}
		if !IsTrue(fields[flags]) || slices.ContainsFunc(outcomes, func(other Outcome) bool { return other.Row == o.Row }) {
			return nil
		}
		outcomes[i] = o
	}
	return outcomes
}

// After returns a row's value after the statement.
func (l *Loan) After(before Value, o Outcome) Value {
	after := make(Value, len(before)+len(l.kept))
	maps.Copy(after, before)
	for i, c := range l.kept {
		after[c.Number] = o.kept[i]
	}
	if l.Update != nil {
		for _, number := range l.Update.Touched {
			after[-number] = nil
		}
	}
	return after
}

// Agree says whether two sights are the same, but for some columns.
func (l *Loan) Agree(a, b []byte, but []int) bool {
	const header = 8 // a column's type and length
	next := func(sight *[]byte) []byte {
		size := header + max(int(int32(binary.BigEndian.Uint32((*sight)[4:]))), 0)
		column := (*sight)[:size]
		*sight = (*sight)[size:]
		return column
	}
	a, b = a[4:], b[4:]
	return !slices.ContainsFunc(l.read, func(c *Column) bool { return !bytes.Equal(next(&a), next(&b)) && !slices.Contains(but, c.Number) })
}
