package shape

import (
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
	"cleave/internal/sql/catalog"
)

// An update is split in two. Whatever does not read the row is an input, which the rehearsal evaluates. The rest is a
// Change, which the batch applies to the row as it is by then.

// Probe is the rehearsal of an update. It returns a row for each that the statement's key picks.
type Probe struct {
	Query
	Table *Table
	Spec  *Spec
	Sets  []int // the numbers of the columns that it changes
	Reads []int // and of those that its condition and checks read
	// RunsOut says that its condition or a check reads what it changes, so that a row may have enough for only so many.
	RunsOut bool
	Triggered

	picks int // how many rows the key must find; 0 if the text does not tell
}

// Step is one row of an update, as its rehearsal found it.
type Step struct {
	Row     string
	Inputs  [][]byte
	Columns int // how many its table had, which may be more than its definition knows
	Matches bool
	Allowed bool // the role may make the update
	Passes  bool // the checks
	Repeats bool // and would do so again
	Plenty  bool // even after the rivals
	Rekeys  bool // it changes a unique or a foreign key, or makes a large index entry, which only the statement itself can check
	Taken   bool // another transaction may have the row locked, and is no batch
	Ample   bool // even after ampleAt times as many
	Failed  bool // its table's triggers have, in a batch
}

const ampleAt = 4

// splitter is a writer that sets an update's inputs apart.
type splitter struct {
	*writer
	inputs  []string
	targets []*Column // by input: the column that takes it whole, or nil
	changes []string  // the expressions that read the row
	read    []*Column // by the change's operators
}

// RehearseUpdate writes the rehearsal.
func (s *Statement) RehearseUpdate(t *Table, paramOIDs []uint32, source Source) (*Probe, error) {
	w, u := &splitter{writer: newWriter(s, t, paramOIDs)}, s.tree.GetUpdateStmt()
	if w.err != nil {
		return nil, w.err
	}
	// PostgreSQL checks such a key at the second update of a row in one transaction.
	w.block(slices.ContainsFunc(s.Table.ForeignKeys, func(k *catalog.ForeignKey) bool { return !k.Validated }), ErrInvalidKey)
	w.block(t.PublishedWrites == "inserts", ErrPublication)
	w.repeats = true
	from, resolve := w.sources(u)
	guard := []string{"true"}
	for _, term := range analyze.Operands(pg.BoolExprType_AND_EXPR, u.GetWhereClause()) {
		if !slices.Contains(s.keyTerms, term) || !slices.Equal(s.key, RowKey(s.Table)) {
			guard = append(guard, w.split(term, resolve, nil))
		}
	}
	row, passes, keeps := w.updated(resolve, w.split)
	passes = "(" + passes + " AND " + keeps + ")"
	change := &Change{Guard: "(" + strings.Join(guard, " AND ") + ")", Passes: passes, Sets: map[int]string{}}
	p := &Probe{Table: t, Spec: &Spec{Target: t.Target, Update: change}, picks: len(s.picks)}
	p.RunsOut = w.of(change.Guard, row) != change.Guard || w.checksChange(row)
	if !s.Returns { // a column that was added before its rehearsal is nothing to it, and a Step tells of any later one
		p.Spec.Target = t.Present
	}
	sums := w.describeImage(p, row, w.returned(resolve))
	allowed := mayWrite + " AND " + t.opens("UPDATE") + " AND " + may("SELECT", t.Table)
	if w.fired != nil && w.err == nil {
		allowed = w.fire(p, w.fired, source, allowed)
	}

	var keys, inner, keyTerms []string
	for _, c := range change.Key {
		keys = append(keys, ColumnName(c.Number))
	}
	alias := w.quote(aliasOf(u.GetRelation()))
	for _, c := range t.Columns {
		inner = append(inner, fmt.Sprintf("%s.%s AS %s", alias, c.Quoted, ColumnName(c.Number)))
	}
	inner = slices.DeleteFunc(inner, func(item string) bool {
		return !slices.ContainsFunc(slices.Concat(change.Key, change.Image), func(f Field) bool { return strings.HasSuffix(item, " "+ColumnName(f.Number)) })
	})
	inner = append(inner, takenSQL(alias))
	for i, input := range w.inputs {
		inner, keys = append(inner, input+" AS "+InputName(i)), append(keys, InputName(i))
	}
	for _, term := range s.keyTerms {
		keyTerms = append(keyTerms, w.now(term, func(ref *pg.ColumnRef) string { resolve(ref); return "" }))
	}
	passes = "(" + passes + " AND " + w.computes(row) + ")"
	holds := change.Guard + " AND " + passes
	var tail strings.Builder
	for _, sum := range sums {
		fmt.Fprintf(&tail, ", CASE WHEN %s THEN %s END", change.Guard, w.of(sum, row))
	}
	w.query.SQL = fmt.Sprintf(`SELECT %s, %s IS TRUE, %s, CASE WHEN %[2]s THEN %[4]s ELSE true END,
		CASE WHEN %[2]s THEN %[5]s END, CASE WHEN %[2]s THEN %[6]s END, CASE WHEN %[2]s THEN NOT %[7]s END, cleave_taken, %s, CASE WHEN %[2]s THEN %[9]s END%s
		FROM (SELECT %s FROM %s WHERE %s LIMIT %d) cleave_row`,
		strings.Join(keys, ", "), change.Guard, allowed, passes,
		w.of(holds, row), w.of(holds, w.afterRivals(row, 1)), keeps, CountColumns(literal.Text(t.Table)), w.of(holds, w.afterRivals(row, ampleAt)), tail.String(), strings.Join(inner, ", "), from, strings.Join(keyTerms, " AND "), maxRows+1)
	statement, rehearsal := w.resolve(source)
	if w.block(!statement.Bare || !rehearsal.Bare, ErrNotPlain); w.err != nil {
		return nil, w.err
	}
	p.Query = w.query
	types := rehearsal.Results
	w.describeInputs(change, types[len(change.Key):])
	w.describeSums(change, row, sums, types[len(types)-len(sums):])
	w.resolveChanges(change, source)
	return p, w.err
}

// takenSQL returns the column that says whether a row is Taken. An updater that had locked it first leaves its own number there.
func takenSQL(alias string) string {
	return fmt.Sprintf("CASE WHEN %s.xmax <> 0 AND %[1]s.xmax <> %[1]s.xmin THEN pg_catalog.pg_try_advisory_xact_lock_shared(%s) END AS cleave_taken", alias, BatchLock(alias+".xmax"))
}

// BatchLock returns the key of the advisory lock by which a batch shows that a transaction id is its own. It takes an expression for that id.
func BatchLock(xid string) string {
	return "pg_catalog.hashtextextended(pg_catalog.concat('cleave batch ', " + xid + "), 0)"
}

// CountColumns returns an expression for the number of a table's last column. It takes one for the table's name.
func CountColumns(table string) string {
	return "(SELECT relnatts FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) " + table + "::pg_catalog.regclass::pg_catalog.oid)"
}

// computes returns a condition that is true, unless it fails as one of an image's new values would.
func (w *writer) computes(row image) string {
	old, terms := w.table.image(), []string{"true"}
	for i := range row {
		if row[i] != old[i] {
			terms = append(terms, fmt.Sprintf("pg_catalog.num_nulls(%s) >= 0", row[i]))
		}
	}
	return strings.Join(terms, " AND ")
}

// sources returns an update's table and FROM list as SQL, and how to read its references to columns.
func (w *splitter) sources(u *pg.UpdateStmt) (from string, resolve columns) {
	alias := aliasOf(u.GetRelation())
	items, given := []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: u.GetRelation()}}}, map[[2]string]bool{}
	for _, item := range u.GetFromClause() {
		item = proto.CloneOf(item)
		names, values := item.GetRangeSubselect().GetAlias(), item.GetRangeSubselect().GetSubquery().GetSelectStmt().GetValuesLists()
		if functions := item.GetRangeFunction().GetFunctions(); len(functions) == 1 {
			call := functions[0].GetList().GetItems()[0].GetFuncCall()
			if _, name := analyze.SplitName(call.GetFuncname()); name == "unnest" {
				names, values = item.GetRangeFunction().GetAlias(), call.GetArgs()
			}
		}
		w.block(values == nil || len(analyze.Find[*pg.SubLink](item)) > 0 || len(analyze.Find[*pg.SQLValueFunction](item)) > 0, ErrOtherTable)
		for _, value := range values {
			w.adapt(value, w.noColumns)
		}
		for _, name := range names.GetColnames() {
			given[[2]string{"", name.GetString_().GetSval()}], given[[2]string{names.GetAliasname(), name.GetString_().GetSval()}] = true, true
		}
		items = append(items, item)
	}
	text, err := analyze.Print(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT, FromClause: items,
	}}})
	w.note(err)
	_, from, _ = strings.Cut(text, "FROM ")
	return from, func(ref *pg.ColumnRef) string {
		if qualifier, name := analyze.SplitName(ref.GetFields()); given[[2]string{qualifier, name}] {
			return ""
		}
		return w.columnsOf(alias)(ref)
	}
}

// updated returns the image that an update and its triggers make of a row, and the conditions that this passes its checks
// and that it keeps its keys and fits its indexes.
func (w *writer) updated(resolve columns, evaluate func(*pg.Node, columns, *Column) string) (row image, passes, keeps string) {
	row = w.table.image()
	var set []int
	for _, item := range w.tree.GetUpdateStmt().GetTargetList() {
		i, value := w.table.index(item.GetResTarget().GetName()), item.GetResTarget().GetVal()
		w.block(item.GetResTarget().GetIndirection() != nil, ErrPartOfColumn)
		if w.block(i < 0, ErrRedefined); w.err != nil {
			return row, "false", "false"
		}
		c := w.table.Columns[i]
		if w.block(!c.Portable || c.Generated, ErrType); value.GetSetToDefault() != nil && c.Default != "" {
			value = w.parse(c.Default)
		}
		row[i], set = evaluate(value, resolve, c), append(set, i)
	}
	stamped, only := w.findStamps(catalog.Update, set)
	if w.stamp(row, stamped, evaluate); !only {
		w.fired = set
	}
	w.generate(row)
	old := w.table.image()
	passes = w.of(w.checks(func(i int) bool { return row[i] != old[i] }), row)
	keeps = w.keepKeys(row)
	return row, passes, "(" + keeps + " AND " + w.indexable(row) + ")"
}

// checksChange says whether a check of the table or of a domain reads a column that differs in an image.
func (w *writer) checksChange(row image) bool {
	for i, old := range w.table.image() {
		if row[i] != old && len(w.table.Columns[i].DomainChecks) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(w.table.Checks, func(check string) bool {
		check = w.stored(check, w.columnsOf(""))
		return w.of(check, row) != check
	})
}

// keepKeys takes the changes of keys out of an image, since an ORM may write a key's present value back. It returns the
// condition that they were none, and that the row neither enters nor leaves a partial unique index.
func (w *writer) keepKeys(row image) string {
	old, terms := w.table.image(), []string{"true"}
	for i := range row {
		if row[i] != old[i] && w.isKey(i) {
			// Values that are equal may still differ, as 1.0 and 1.00 do.
			terms, row[i] = append(terms, fmt.Sprintf("(%s)::pg_catalog.text IS NOT DISTINCT FROM %s::pg_catalog.text", row[i], old[i])), old[i]
		}
	}
	for _, u := range w.table.Uniques {
		if u.Predicate == "" {
			continue
		}
		if was := w.stored(u.Predicate, w.columnsOf("")); w.of(was, row) != was {
			terms = append(terms, fmt.Sprintf("(%s IS TRUE) = (%s IS TRUE)", w.of(was, row), was))
		}
	}
	return "(" + strings.Join(terms, " AND ") + ")"
}

// isKey says whether a column is part of a unique index's key or of a foreign key.
func (w *writer) isKey(column int) bool {
	name := ColumnName(w.table.Columns[column].Number)
	for _, u := range w.table.Uniques {
		if slices.ContainsFunc(u.Terms, func(term string) bool { return strings.Contains(w.stored(term, w.columnsOf("")), name) }) {
			return true
		}
	}
	return slices.ContainsFunc(w.Table.ForeignKeys, func(k *catalog.ForeignKey) bool { return slices.Contains(w.table.indexes(k.ChildColumns), column) })
}

var (
	plainOperators = []string{"+", "-", "*", "/", "%", "=", "<>", "<", "<=", ">", ">=", "BETWEEN", "NOT BETWEEN"}
	plainCasts     = []string{"int2", "int4", "int8", "numeric", "float4", "float8"}
)

// split returns an expression with inputs in place of whatever does not read the row. Target takes its value, unless it is nil.
func (w *splitter) split(n *pg.Node, resolve columns, target *Column) string {
	readsRow := func(n *pg.Node) bool {
		return slices.ContainsFunc(analyze.Find[*pg.ColumnRef](n), func(ref *pg.ColumnRef) bool { return strings.Contains(resolve(ref), "cleave_") })
	}
	input := func(value string, target *Column) string {
		w.inputs, w.targets = append(w.inputs, value), append(w.targets, target)
		return InputName(len(w.inputs) - 1)
	}
	if !readsRow(n) {
		return input(w.evaluateNow(n, resolve, target), target)
	}
	n = proto.CloneOf(n)
	analyze.Replace(n, func(n *pg.Node) *pg.Node {
		plain := true
		switch m := analyze.Unwrap(n).(type) {
		case nil, *pg.List, *pg.String, *pg.CaseWhen, *pg.A_Const:
			return nil
		case *pg.A_Expr:
			_, name := analyze.SplitName(m.GetName())
			_, left := analyze.SplitName(m.GetLexpr().GetColumnRef().GetFields())
			appends := name == "||" && target != nil && target.Category == "A" && left == target.Name
			plain = (appends || slices.Contains(plainOperators, name)) && m.GetKind() != pg.A_Expr_Kind_AEXPR_OP_ANY && m.GetKind() != pg.A_Expr_Kind_AEXPR_OP_ALL
		case *pg.FuncCall:
			schema, name := analyze.SplitName(m.GetFuncname())
			plain = (name == "abs" || name == "round") &&
				!slices.ContainsFunc(w.catalog.Functions(w.plan.Path, schema, name), func(f *catalog.Function) bool { return !f.Builtin })
		case *pg.TypeCast:
			_, name := analyze.SplitName(m.GetTypeName().GetNames())
			plain = slices.Contains(plainCasts, name)
		case *pg.ColumnRef, *pg.BoolExpr, *pg.NullTest, *pg.BooleanTest, *pg.CaseExpr, *pg.CoalesceExpr, *pg.MinMaxExpr:
		default:
			plain = false
		}
		if !readsRow(n) {
			w.block(len(analyze.Find[*pg.CollateClause](n)) > 0, ErrNotPlain) // an input carries no collation
			return w.parse(input(w.now(n, resolve), nil))
		}
		w.block(!plain, ErrNotPlain)
		if ref := n.GetColumnRef(); ref != nil {
			_, name := analyze.SplitName(ref.GetFields())
			w.read = append(w.read, w.table.Columns[w.table.index(name)])
			return w.parse(resolve(ref))
		}
		return nil
	})
	text := w.print(n)
	if target != nil {
		w.read, text = append(w.read, target), target.assign(text, target.Base)
	}
	w.changes = append(w.changes, text)
	return text
}

// resolveChanges makes sure that what the batch evaluates gives the same result under anyone's login and settings.
func (w *splitter) resolveChanges(change *Change, source Source) {
	var operands []string
	for _, c := range w.table.Columns {
		if slices.Contains(w.read, c) {
			operands = append(operands, "NULL::"+c.Base+" AS "+ColumnName(c.Number))
		}
	}
	for i, f := range change.Inputs {
		operands = append(operands, "NULL::"+f.Type+" AS "+InputName(i))
	}
	sql := fmt.Sprintf("SELECT %s FROM (SELECT %s) cleave_row", strings.Join(w.changes, ", "), strings.Join(operands, ", "))
	w.block(!w.describe(source, sql, nil).Fixed, ErrNotPlain)
}

// afterRivals is the row after some like updates: each number moves as far again, and the rest is set.
func (w *splitter) afterRivals(row image, times int) image {
	after := slices.Clone(row)
	for i, c := range w.table.Columns {
		if name := ColumnName(c.Number); c.Category == "N" && row[i] != name && (c.Generated || strings.Contains(row[i], name)) {
			after[i] = fmt.Sprintf("(%s + (%s::pg_catalog.numeric - %[1]s) * %[3]s * %d)", name, row[i], w.need(Need{Kind: Rivals}), times)
		}
	}
	return after
}

// describeImage fills in the columns that a change reads, sets and returns. It returns those results that are no column.
func (w *splitter) describeImage(p *Probe, row image, returned []string) (sums []string) {
	change, old := p.Spec.Update, w.table.image()
	used := change.Guard + change.Passes + strings.Join(returned, "")
	for i, c := range w.table.Columns {
		if row[i] != old[i] {
			change.Sets[c.Number], p.Sets, used = row[i], append(p.Sets, c.Number), used+row[i]+old[i]
		}
	}
	read := change.Guard + change.Passes + strings.Join(slices.AppendSeq(slices.Clip(returned), maps.Values(change.Sets)), "")
	for _, check := range w.table.Checks {
		if check = w.stored(check, w.columnsOf("")); w.of(check, row) == check && !w.table.Unproven { // the stored row and any earlier update have passed it
			read = strings.Replace(read, check, "", 1)
		}
	}
	for i, c := range w.table.Columns {
		if strings.Contains(read, old[i]) {
			p.Reads = append(p.Reads, c.Number)
		}
		if strings.Contains(used, old[i]) {
			w.block(c.hasOwnCollation(), ErrType)
			change.Image = append(change.Image, field(c))
		}
	}
	for _, i := range w.table.indexes(RowKey(w.Table)) {
		change.Key = append(change.Key, field(w.table.Columns[i]))
		w.block(change.Key[len(change.Key)-1].Carrier == 0, ErrType)
	}
	for _, item := range returned {
		i := slices.Index(old, strings.Trim(item, "()"))
		if i < 0 {
			change.Returns, sums = append(change.Returns, 0), append(sums, item)
			continue
		}
		w.block(family(w.table.Columns[i].BaseOID) == 0, ErrReturned)
		change.Returns = append(change.Returns, w.table.Columns[i].Number)
	}
	w.block(len(p.Sets) == 0, ErrChangesNothing)
	return sums
}

// returned returns the RETURNING list, with inputs in place of whatever does not read the row.
func (w *splitter) returned(resolve columns) []string {
	return w.listResults(aliasOf(w.tree.GetUpdateStmt().GetRelation()), func(n *pg.Node) string {
		if n.GetColumnRef() != nil && resolve(n.GetColumnRef()) != "" {
			return resolve(n.GetColumnRef())
		}
		return w.split(n, resolve, nil)
	})
}

// maxColumns is over PostgreSQL's limit.
const maxColumns = 2048

// describeSums gives each such result a column of its own in the image. Those of different types have different numbers.
func (w *splitter) describeSums(change *Change, row image, sums []string, types []uint32) {
	for i, sum := range sums {
		size := slices.Index(integers, types[i])
		if w.block(size < 0, ErrReturned); w.err != nil {
			return
		}
		f := Field{Number: (1+size)*maxColumns + i, Type: operandTypes[types[i]], Derived: true}
		if change.Sums == nil {
			change.Sums = map[int]string{}
		}
		change.Image, change.Sets[f.Number], change.Sums[f.Number] = append(change.Image, f), w.of(sum, row), sum
		change.Returns[slices.Index(change.Returns, 0)] = f.Number
	}
}

// firstUserOID is PostgreSQL's FirstNormalObjectId.
const firstUserOID = 16384

func field(c *Column) Field {
	f := Field{Number: c.Number, Quoted: c.Quoted, Type: c.Base, Derived: c.Generated}
	if c.Category == "E" {
		f.Carrier = pgtype.TextOID
	} else if c.Portable && c.BaseOID < firstUserOID && c.Category != "A" {
		f.Carrier = c.BaseOID
	}
	return f
}

var operandTypes = map[uint32]string{
	pgtype.Int2OID: "int2", pgtype.Int4OID: "int4", pgtype.Int8OID: "int8", pgtype.NumericOID: "numeric", pgtype.Float4OID: "float4",
	pgtype.Float8OID: "float8", pgtype.BoolOID: "bool", pgtype.TextOID: "text", pgtype.VarcharOID: "varchar", pgtype.BPCharOID: "bpchar",
	pgtype.UUIDOID: "uuid", pgtype.DateOID: "date", pgtype.TimestampOID: "timestamp", pgtype.TimestamptzOID: "timestamptz",
}

// describeInputs fills in the inputs' types.
func (w *splitter) describeInputs(change *Change, types []uint32) {
	for i, target := range w.targets {
		enum := slices.IndexFunc(w.Table.Columns, func(c *catalog.Column) bool { return c.Category == "E" && baseOID(c) == types[i] })
		f := Field{Type: operandTypes[types[i]], Carrier: types[i]}
		switch {
		case target != nil:
			f = field(target)
		case enum >= 0:
			f = field(w.table.Columns[enum])
		}
		w.block(f.Type == "" || f.Carrier == 0, ErrType)
		change.Inputs = append(change.Inputs, f)
	}
	for _, c := range w.read {
		w.block(c.Category != "E" && c.Category != "A" && operandTypes[c.BaseOID] == "", ErrNotPlain)
	}
}

// CountsKeys is false if Read cannot tell that a key has found no row, as one of an array.
func (p *Probe) CountsKeys() bool { return p.picks > 0 }

// Read interprets the rehearsal's result. It returns nil unless the key has found each of its rows, once.
func (p *Probe) Read(result wire.Result) []Step {
	change := p.Spec.Update
	if len(result.Rows) < max(p.picks, 1) || len(result.Rows) > maxRows {
		return nil
	}
	steps := make([]Step, len(result.Rows))
	for i, fields := range result.Rows {
		key, inputs, flags := fields[:len(change.Key)], fields[len(change.Key):][:len(change.Inputs)], fields[len(change.Key)+len(change.Inputs):]
		steps[i] = Step{RowName(p.Table.Store, p.Table.Table, key), inputs, int(binary.BigEndian.Uint16(flags[7])),
			IsTrue(flags[0]), IsTrue(flags[1]), IsTrue(flags[2]), IsTrue(flags[3]), IsTrue(flags[4]), IsTrue(flags[5]), IsTrue(flags[6]), IsTrue(flags[8]), flags[1] == nil}
		if slices.ContainsFunc(steps[:i], func(other Step) bool { return other.Row == steps[i].Row }) {
			return nil
		}
	}
	return steps
}

func (w *writer) quote(name string) string {
	return strings.Trim(w.print(pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name)}, 0)), "()")
}
