package shape

import (
	"fmt"
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// maxRows bounds the rows of one deferred statement.
const maxRows = 64

// Insertion is the rehearsal of an insert. It returns a row for each of the statement's.
type Insertion struct {
	Query
	Table  *Table
	Spec   *Spec
	Slots  []Slot
	Cached []Slot   // from sequences with a CACHE, which the rehearsal draws from even after an update
	Skips  bool     // it leaves out a duplicate
	Handed []Handed // by name

	// Timed is whether the time goes nowhere but into columns as it is, so that another time can still take its place.
	Timed   bool
	Width   int // how many columns it returns
	Returns int // how many of the last ones are the statement's RETURNING list

	returned []int    // the columns of that list, with -1 for any other expression
	spaced   []int    // the columns of shown ids that must be unused
	timed    [][2]int // the rows and columns that take the time
	uniques  []uniqueProbe
	local    []bool  // by Reference: whether the rehearsal looks for the parent
	params   [][]int // by row and column: the parameter that it takes as it is, or -1
}

// Slot is a value that an insert draws from a sequence.
type Slot struct {
	Sequence *catalog.Relation
	Row      int
	Column   int  // that takes it as it is, or -1
	Hidden   bool // nothing depends on its value before the row is stored

	shown bool // nothing does but the RETURNING list
}

type uniqueProbe struct {
	name    string
	columns []int // those of its terms that are plain
	spelt   bool  // all are, and equal values have the same bytes
}

// claim takes the store's hash of the key, which it needs unless the key is spelt.
func (u uniqueProbe) claim(row [][]byte, hash []byte) Claim {
	key := [][]byte{hash}
	if u.spelt {
		key = nil
		for _, i := range u.columns {
			key = append(key, row[i])
		}
	}
	return Claim{RowName("", u.name, key), u.columns}
}

// ClaimsAlike says whether two inserts into one table claim the same keys. One that draws an id claims none, and could meet the other's.
func (r *Insertion) ClaimsAlike(other *Insertion) bool {
	return slices.EqualFunc(r.uniques, other.uniques, func(a, b uniqueProbe) bool { return a.name == b.name })
}

// Row is an inserted row, as its rehearsal found it.
type Row struct {
	Values    [][]byte // of every column, in binary form
	Allowed   bool     // the role may insert it, its table is as it was defined, its id is unused, and no index entry of its is large
	Passes    bool     // its checks
	Duplicate bool
	Contested bool // a row that the rehearsal cannot see has one of its keys
	Claims    []Claim
	Parents   []Parent
	Settings  [][]byte // the values of the Spec's
	Returning [][]byte
	Text      []byte // of the whole row, if the insertion has Handed

	nextUsed [][]byte // for each of the spaced columns, the next higher value that a stored row has
}

// Claim is a value of a unique key that the row takes.
type Claim struct {
	Name    string
	Columns []int
}

// Parent is a row that an inserted one refers to.
type Parent struct {
	Reference int // in the Spec, and among the relation's foreign keys
	Values    []string
	Sought    bool // it is in the same store, so the rehearsal has looked for it
	Present   bool
	Lockable  bool // a batch can lock it
	Borrows   bool // if only with cleave's right
}

// RehearseInsert writes the rehearsal.
func (s *Statement) RehearseInsert(t *Table, paramOIDs []uint32, store Source) (*Insertion, error) {
	w, in := newWriter(s, t, paramOIDs), s.tree.GetInsertStmt()
	if w.err != nil {
		return nil, w.err
	}
	r := &Insertion{Table: t, Spec: &Spec{Target: t.Target}, Skips: in.GetOnConflictClause() != nil}
	for _, c := range t.Columns {
		if !c.Generated {
			r.Spec.Columns = append(r.Spec.Columns, c.Quoted)
		}
	}
	lists := in.GetSelectStmt().GetSelectStmt().GetValuesLists()
	if lists == nil {
		lists = []*pg.Node{nil} // DEFAULT VALUES
	}
	w.block(len(lists) > maxRows, ErrManyRows)
	w.block(in.GetOverride() == pg.OverridingKind_OVERRIDING_USER_VALUE, ErrOverrides)
	w.block(!w.hasArbiter(in.GetOnConflictClause().GetInfer()), ErrArbiter)
	var rows []string
	random := slices.Repeat([]bool{true}, len(t.Columns))
	for n, list := range lists[:min(len(lists), maxRows)] {
		rows = append(rows, "SELECT "+w.selectList(w.insertedRow(r, n, list.GetList().GetItems(), random)))
	}
	source, stamped := "("+strings.Join(rows, " UNION ALL ")+" OFFSET 0) cleave_given", t.image()
	w.stamp(stamped, w.stamps(catalog.Insert, nil), w.evaluateNow)
	w.generate(stamped)
	derived := ""
	for i, c := range t.Columns {
		if stamped[i] != ColumnName(c.Number) {
			derived, random[i] = derived+stamped[i], false
		}
	}
	if derived != "" {
		source = fmt.Sprintf("(SELECT %s FROM %s OFFSET 0) cleave_stamped", w.selectList(stamped), source)
	}
	uniques, parents := w.uniqueProbes(r, random), w.parentProbes(r, store.Has)
	returning := w.returning(aliasOf(in.GetRelation()))
	policies, settings := w.policies(r.Spec)
	text := w.hand(r)
	dependent, shown := strings.Join(text, "")+derived+policies+w.indexed()+strings.Join(parents, "")+w.checks(func(int) bool { return false }), strings.Join(returning, "")
	for i := range r.Slots {
		slot := &r.Slots[i]
		slot.Hidden = slot.Column >= 0 && random[slot.Column] && !strings.Contains(dependent, ColumnName(t.Columns[slot.Column].Number)) &&
			slices.Contains(integers, t.Columns[slot.Column].BaseOID) && t.Columns[slot.Column].Type == t.Columns[slot.Column].Base &&
			!slices.ContainsFunc(s.Table.ForeignKeys, func(k *catalog.ForeignKey) bool { return slices.Contains(t.indexes(k.ChildColumns), slot.Column) })
		if slot.Hidden && strings.Contains(shown, ColumnName(t.Columns[slot.Column].Number)) {
			slot.Hidden, slot.shown = false, true
		}
	}
	r.Timed = w.timeUses == len(r.timed) && !slices.ContainsFunc(r.timed, func(at [2]int) bool {
		return strings.Contains(dependent+shown+strings.Join(uniques, ""), ColumnName(t.Columns[at[1]].Number))
	})
	passes := w.checks(func(column int) bool {
		return !slices.ContainsFunc(r.Slots, func(slot Slot) bool { return slot.Column == column && slot.Hidden })
	})
	fits := append([]string{mayWrite, t.opens("INSERT"), w.indexable(t.image())}, w.unusedIDs(r)...)
	if t.RowSecurity {
		fits = append(fits, policies)
	}
	if text != nil {
		fits = append(fits, exactText)
	}
	if s.Returns || in.GetOnConflictClause() != nil {
		fits = append(fits, may("SELECT", t.Table))
	}
	for _, slot := range r.Slots {
		if slot.Column < 0 || !t.Columns[slot.Column].Identity {
			fits = append(fits, mayDraw(slot.Sequence))
		}
	}
	list := slices.Concat(w.values(), []string{strings.Join(slices.Compact(fits), " AND "), passes}, uniques, parents, w.spaces(r), text, settings, returning)
	r.Returns, w.query.SQL = len(returning), fmt.Sprintf("SELECT %s FROM %s", strings.Join(list, ", "), source)
	for _, item := range returning {
		r.returned = append(r.returned, slices.Index(t.image(), strings.Trim(item, "()")))
	}
	r.Query, r.Width = w.query, len(list)
	w.resolve(store)
	return r, w.err
}

// indexed returns all that the table's indexes evaluate, as one text.
func (w *writer) indexed() string {
	var all []string
	for _, index := range w.table.Indexes {
		for _, term := range append([]string{index.Predicate}, index.Terms...) {
			if term != "" && w.parse(term).GetColumnRef() == nil {
				all = append(all, w.stored(term, w.columnsOf("")))
			}
		}
	}
	return strings.Join(all, "")
}

// hasArbiter says whether the target of an ON CONFLICT clause is sure to name a unique index. Only the planner would object.
func (w *writer) hasArbiter(target *pg.InferClause) bool {
	var names []string
	for _, item := range target.GetIndexElems() {
		element := item.GetIndexElem()
		at := w.table.index(element.GetName())
		if at < 0 || element.GetCollation() != nil || element.GetOpclass() != nil {
			return false
		}
		names = append(names, w.table.Columns[at].Quoted)
	}
	slices.Sort(names)
	return target == nil || slices.ContainsFunc(w.table.Uniques, func(u Unique) bool {
		if name := target.GetConname(); name != "" {
			return slices.Contains(catalog.SplitName(u.Name), name)
		}
		return slices.Equal(slices.Sorted(slices.Values(u.Terms)), names) && u.Predicate == ""
	})
}

// givenValues returns what one of the statement's rows gives each column, or nil where it takes the default.
func (w *writer) givenValues(items []*pg.Node) []*pg.Node {
	given := make([]*pg.Node, len(w.table.Columns))
	named := w.tree.GetInsertStmt().GetCols()
	for i, item := range items {
		if i < len(named) {
			w.block(named[i].GetResTarget().GetIndirection() != nil, ErrPartOfColumn)
			i = w.table.index(named[i].GetResTarget().GetName())
		}
		if w.block(i < 0 || i >= len(given), ErrRedefined); w.err == nil && item.GetSetToDefault() == nil {
			given[i] = item
		}
	}
	return given
}

// insertedRow returns the values of the statement's nth row. It clears fresh for each column that is not a new id.
func (w *writer) insertedRow(r *Insertion, n int, items []*pg.Node, fresh []bool) image {
	given := w.givenValues(items)
	row, draws := make(image, len(given)), 0
	listed := slices.ContainsFunc(items, func(item *pg.Node) bool { return item.GetSetToDefault() != nil })
	r.params = append(r.params, make([]int, len(given)))
	for i, c := range w.table.Columns {
		value := given[i]
		r.params[n][i] = parameter(value)
		if value == nil && c.Default != "" && !c.Generated {
			value = w.parse(c.Default)
		}
		w.block(!c.Binary || !c.Portable && (c.Generated || value != nil && !value.GetAConst().GetIsnull()), ErrType)
		if value == nil {
			row[i], fresh[i] = "NULL::"+c.Base, false
			continue
		}
		_, function := analyze.SplitName(value.GetFuncCall().GetFuncname())
		fresh[i] = fresh[i] && isFresh(value) && (function != "nextval" || w.table.isID(c) || !w.isKey(i))
		w.draw = func(sequence *catalog.Relation) string {
			w.block(len(analyze.Find[*pg.CaseExpr](value))+len(analyze.Find[*pg.CoalesceExpr](value)) > 0, ErrMayDraw)
			w.block(c.Identity && given[i] != nil, ErrOwnIdentity)
			if draws, listed = draws+1, listed || given[i] != nil; !slices.Contains(r.Spec.Sequences, sequence.Qualified) {
				r.Spec.Sequences = append(r.Spec.Sequences, sequence.Qualified)
			}
			slot := Slot{Sequence: sequence, Row: n, Column: -1}
			if function == "nextval" {
				slot.Column = i
			}
			if sequence.Cached { // on one PostgreSQL, too, its ids follow no order
				r.Cached, fresh[i] = append(r.Cached, slot), false
				return w.nextValue(sequence, c.Identity)
			}
			return w.drawInto(r, slot, c.Identity)
		}
		if c.Type == "timestamp with time zone" && (function == "now" || value.GetSqlvalueFunction().GetOp() == pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP) {
			r.timed = append(r.timed, [2]int{n, i})
		}
		row[i] = c.assign(w.now(value, w.noColumns), c.Base)
	}
	w.draw = nil
	w.block(draws > 1 && listed && w.RowCount() > 1, ErrDrawOrder)
	return row
}

// isFresh says whether a value is a new id.
func isFresh(value *pg.Node) bool {
	_, function := analyze.SplitName(value.GetFuncCall().GetFuncname())
	return slices.Contains([]string{"nextval", "gen_random_uuid", "uuid_generate_v4", "uuidv4", "uuidv7"}, function)
}

func mayDraw(sequence *catalog.Relation) string {
	return fmt.Sprintf("pg_catalog.has_sequence_privilege(%s::pg_catalog.regclass, 'USAGE, UPDATE')", literal.Text(sequence.Qualified))
}

// drawInto adds a slot, and returns the expression of its value.
func (w *writer) drawInto(r *Insertion, slot Slot, identity bool) string {
	sequence := slot.Sequence
	r.Slots = append(r.Slots, slot)
	return fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", w.need(Need{Kind: Draws}), w.nextValue(sequence, identity), w.need(Need{Kind: ID, Index: len(r.Slots) - 1}))
}

func (w *writer) nextValue(sequence *catalog.Relation, identity bool) string {
	name := literal.Text(sequence.Qualified) + "::pg_catalog.regclass"
	next := "pg_catalog.nextval(" + name + ")"
	if identity { // which takes no privilege on the sequence
		next = fmt.Sprintf("CASE WHEN pg_catalog.has_sequence_privilege(%s, 'USAGE') THEN %s ELSE cleave.draw(%s, %[1]s) END", name, next, w.need(Need{Kind: Token}))
	}
	return next
}

// uniqueProbes returns two columns for each unique index that the row could break: whether it does, and a hash of its key.
func (w *writer) uniqueProbes(r *Insertion, fresh []bool) (list []string) {
	for _, u := range w.table.Uniques {
		probe := uniqueProbe{name: u.Name}
		var values, equal []string
		applies := "true"
		for n, term := range u.Terms {
			if i := slices.IndexFunc(w.table.Columns, func(c *Column) bool { return c.Quoted == term }); i >= 0 {
				probe.columns = append(probe.columns, i)
			}
			value := w.stored(term, w.columnsOf(""))
			values, equal = append(values, value), append(equal, fmt.Sprintf("(%s) %s %s", term, u.Equals[n], value))
			if u.NullsEqual {
				equal[len(equal)-1] = fmt.Sprintf("(%s OR (%s) IS NULL AND %s IS NULL)", equal[len(equal)-1], term, value)
			} else {
				applies += fmt.Sprintf(" AND %s IS NOT NULL", value)
			}
		}
		if slices.ContainsFunc(probe.columns, func(i int) bool { return fresh[i] }) {
			continue
		}
		if u.Predicate != "" {
			applies, equal = applies+" AND "+w.stored(u.Predicate, w.columnsOf("")), append(equal, "("+u.Predicate+")")
		}
		probe.spelt = len(probe.columns) == len(u.Terms) && !u.NullsEqual && !slices.ContainsFunc(probe.columns, func(i int) bool { return family(w.table.Columns[i].BaseOID) == 0 })
		r.uniques = append(r.uniques, probe)
		list = append(list,
			fmt.Sprintf("CASE WHEN %s THEN %s END", applies, w.hasKey(u, strings.Join(equal, " AND "))),
			fmt.Sprintf("CASE WHEN %s THEN pg_catalog.hash_record_extended(ROW(%s), 0) END", applies, strings.Join(values, ", ")))
	}
	return list
}

// hasKey returns the expression for whether a row has a key. It is null if only the index has that, as while its row is not committed.
// PostgreSQL's count of the entries that it has read shows those. A first look marks the dead ones, which a second then skips.
func (w *writer) hasKey(u Unique, condition string) string {
	if w.table.RowSecurity {
		w.block(u.NullsEqual, ErrPolicy)
		return fmt.Sprintf("CASE WHEN %s THEN false END", w.table.lacks(u, condition))
	}
	exists := fmt.Sprintf("EXISTS (SELECT FROM %s WHERE %s OFFSET 0)", w.table.Table, condition)
	if u.NullsEqual { // whose search may read other keys' entries
		return exists
	}
	index := literal.Text(u.Name) + "::pg_catalog.regclass"
	entries := "pg_catalog.pg_stat_get_xact_tuples_returned(" + index + ")"
	unseen := fmt.Sprintf("(%[1]s OPERATOR(pg_catalog.<>) CASE WHEN NOT %[2]s THEN %[1]s END)", entries, exists)
	return fmt.Sprintf("CASE WHEN %[1]s IS FALSE THEN false ELSE CASE %[1]s WHEN true THEN NULL WHEN false THEN false ELSE true END END", unseen)
}

// idWindow is how many of a sequence's next values must be unused, if a row is to get one of them later.
const idWindow = 1024

// unusedIDs returns the conditions that each id which is drawn later will fit its column, and that no stored row has any id. One may, if
// a sequence is behind its table.
func (w *writer) unusedIDs(r *Insertion) (terms []string) {
	for _, slot := range r.Slots {
		if slot.Column < 0 || !slices.Contains(integers, w.table.Columns[slot.Column].BaseOID) {
			continue
		}
		c, unused := w.table.Columns[slot.Column], "true"
		taken := fmt.Sprintf("%s BETWEEN cleave_first AND coalesce(%s, cleave_first + %d) ORDER BY %[1]s", c.Quoted, ColumnName(c.Number), idWindow)
		if at := w.table.indexOfIDs(c); at >= 0 && w.table.RowSecurity {
			unused = w.table.lacks(w.table.Uniques[at], taken)
		} else if at >= 0 {
			unused = fmt.Sprintf("(SELECT %s FROM %s WHERE %s LIMIT 1) IS NULL", c.Quoted, w.table.Table, taken)
		}
		highest := int64(math.MaxInt64) >> (64 - 16<<slices.Index(integers, c.BaseOID))
		term := fmt.Sprintf(`(SELECT (%[1]s IS NOT NULL OR cleave_first < %[2]d) AND %[3]s
			FROM (SELECT coalesce(%[1]s, (SELECT cleave.next_id(%[4]s, %[5]s::pg_catalog.regclass, %[6]d))) AS cleave_first OFFSET 0) cleave_next)`,
			ColumnName(c.Number), highest-idWindow, unused, w.need(Need{Kind: Token}), literal.Text(slot.Sequence.Qualified), idWindow)
		if !slices.Contains(terms, term) {
			terms = append(terms, term)
		}
	}
	return terms
}

// isID says whether a column of whole numbers leads a unique index, which can thus tell that none of a range is in use.
func (t *Table) isID(c *Column) bool { return t.indexOfIDs(c) >= 0 }

// indexOfIDs returns the place of that among the Uniques, or -1.
func (t *Table) indexOfIDs(c *Column) int {
	return slices.IndexFunc(t.Uniques, func(u Unique) bool {
		return slices.Contains(integers, c.BaseOID) && u.Predicate == "" && u.Terms[0] == c.Quoted
	})
}

// spaces returns a Row's nextUsed, if it has been given its ids.
func (w *writer) spaces(r *Insertion) (list []string) {
	for i, c := range w.table.Columns {
		if w.table.isID(c) && !w.table.RowSecurity && slices.ContainsFunc(r.Slots, func(slot Slot) bool { return slot.shown && slot.Column == i }) {
			r.spaced = append(r.spaced, i)
			list = append(list, fmt.Sprintf("CASE WHEN NOT %[1]s THEN (SELECT %[2]s FROM %[3]s WHERE %[2]s > %[4]s ORDER BY 1 LIMIT 1) END",
				w.need(Need{Kind: Draws}), c.Quoted, w.table.Table, ColumnName(c.Number)))
		}
	}
	return list
}

// parentProbes returns two columns for each foreign key in the same store: whether the parent is there, and may be locked.
func (w *writer) parentProbes(r *Insertion, together func(*catalog.Relation) bool) (list []string) {
	for _, key := range w.Table.ForeignKeys {
		ref := Reference{OID: key.OID, Parent: key.Parent.Qualified, Group: key.Parent.Group}
		var equal []string
		for i, at := range w.table.indexes(key.ChildColumns) {
			c, parent := w.table.Columns[at], key.ParentColumns[i]
			alike := baseOID(key.ChildColumns[i]) == baseOID(parent) || family(c.BaseOID) != 0 && family(c.BaseOID) == family(baseOID(parent))
			w.block(!alike || !c.hasKeyText() || c.hasOwnCollation() || parent.Collation != "", ErrKeyType)
			ref.ParentColumns, ref.Types = append(ref.ParentColumns, parent.Quoted), append(ref.Types, c.Base)
			equal = append(equal, parent.Quoted+" = "+ColumnName(c.Number))
		}
		w.block(key.MatchFull && len(equal) > 1, ErrMatchFull)
		w.block(key.Parent.Kind == catalog.Table && key.Parent.Children != nil, ErrParentHeirs)
		r.Spec.References, r.local = append(r.Spec.References, ref), append(r.local, together(key.Parent))
		if together(key.Parent) && slices.Contains(w.table.ClosedParents, ref.Parent) { // it must be the transaction's own
			list = append(list, "false", "false")
		} else if together(key.Parent) {
			list = append(list, fmt.Sprintf("EXISTS (SELECT FROM %s WHERE %s OFFSET 0)", ref.Parent, strings.Join(equal, " AND ")),
				fmt.Sprintf("pg_catalog.has_any_column_privilege(%s::pg_catalog.regclass, 'UPDATE')", literal.Text(ref.Parent)))
		}
	}
	return list
}

// Read interprets the rehearsal's result.
func (r *Insertion) Read(result wire.Result) []Row {
	rows := make([]Row, len(result.Rows))
	for n, fields := range result.Rows {
		row, width := &rows[n], len(r.Table.Columns)
		row.Values, row.Allowed, row.Passes, fields = fields[:width:width], IsTrue(fields[width]), IsTrue(fields[width+1]), fields[width+2:]
		for _, u := range r.uniques {
			if row.Duplicate = row.Duplicate || IsTrue(fields[0]); fields[1] != nil {
				row.Contested = row.Contested || fields[0] == nil
				row.Claims = append(row.Claims, u.claim(row.Values, fields[1]))
			}
			fields = fields[2:]
		}
		for i, key := range r.Table.Relation.ForeignKeys {
			parent := Parent{Reference: i, Values: r.Table.Texts(row.Values, key.ChildColumns), Sought: r.local[i]}
			if parent.Sought {
				parent.Present, parent.Borrows, fields = IsTrue(fields[0]), !IsTrue(fields[1]), fields[2:]
				parent.Lockable = !parent.Borrows || len(key.ChildColumns) == 1 && slices.Contains(r.Table.PlainParents, key.Parent.Qualified)
			}
			if parent.Values != nil {
				row.Parents = append(row.Parents, parent)
			}
		}
		row.nextUsed, fields = fields[:len(r.spaced)], fields[len(r.spaced):]
		if r.Handed != nil {
			row.Text, fields = fields[0], fields[1:]
		}
		row.Settings, row.Returning = fields[:len(r.Spec.Settings)], fields[len(r.Spec.Settings):]
		row.Allowed = row.Allowed && (!row.Contested || !r.Table.RowSecurity)
	}
	return rows
}

// NamedParents returns the parents in other stores that one execution's parameters name. Its rehearsal has the last word on them.
func (r *Insertion) NamedParents(q *wire.Query) (parents []Parent) {
	for i, key := range r.Table.Relation.ForeignKeys {
		for _, params := range r.params {
			var values []string
			for _, column := range r.Table.indexes(key.ChildColumns) {
				if r.local[i] || params[column] < 0 {
					break
				}
				if text, ok := paramText(q, params[column], r.Table.Columns[column].BaseOID); ok {
					values = append(values, text)
				}
			}
			if len(values) == len(key.ChildColumns) {
				parents = append(parents, Parent{Reference: i, Values: values})
			}
		}
	}
	return parents
}

// SetTime gives the nth row of a Timed insert another time, in binary form.
func (r *Insertion) SetTime(n int, row [][]byte, now []byte) {
	for _, at := range r.timed {
		if at[0] == n {
			row[at[1]] = now
		}
	}
}

// Texts returns some of a row's values as text, or nil if one is null. The columns may be of a later catalog.
func (t *Table) Texts(row [][]byte, columns []*catalog.Column) []string {
	texts := make([]string, len(columns))
	for i, c := range columns {
		at, ok := t.index(c.Name), false
		if at >= 0 {
			texts[i], ok = t.Columns[at].keyText(row[at])
		}
		if !ok {
			return nil
		}
	}
	return texts
}

// StoredIndex returns a column's place in a row that Stored returns.
func (t *Table) StoredIndex(column int) int {
	return len(slices.DeleteFunc(slices.Clone(t.Columns[:column]), func(c *Column) bool { return c.Generated }))
}

// Covers says whether a claim's columns include all of a foreign key's, so that no row can have it without that parent.
func (t *Table) Covers(c Claim, key *catalog.ForeignKey) bool {
	return key.Validated && !slices.ContainsFunc(t.indexes(key.ChildColumns), func(column int) bool { return !slices.Contains(c.Columns, column) })
}

// Stored returns a row without its generated columns, as Spec.Columns lists it.
func (t *Table) Stored(row [][]byte) [][]byte {
	if !slices.ContainsFunc(t.Columns, func(c *Column) bool { return c.Generated }) {
		return row
	}
	var kept [][]byte
	for i, c := range t.Columns {
		if !c.Generated {
			kept = append(kept, row[i])
		}
	}
	return kept
}
