package shape

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/txtime"
)

// Query is a rehearsal's text. It takes the statement's own parameters, and then one for each Need.
type Query struct {
	SQL   string
	Needs []Need
	// Rereads has the settings that the statement reads anew if it must run after all.
	Rereads []string
	// SortedIDs is whether it makes ids that sort by the time of their making.
	SortedIDs bool

	oids  []uint32
	times []int // the statement's parameters that may be read as times
}

// Need is a value that the router supplies.
type Need struct {
	Kind  NeedKind
	Name  string // of a setting
	Index int    // of a Slot, or of a value of the transaction's own rows
}

// NeedKind says what a Need is.
type NeedKind int

// The kinds of Need. Time and Own are in binary format, and the others in text.
const (
	Time    NeedKind = iota // the transaction's
	Token                   // the cluster's
	Draws                   // whether the rehearsal draws from sequences itself
	ID                      // if it does not, the value of a Slot, or NULL
	Setting                 // the value that the transaction has given it, or NULL
	Rivals                  // how many like updates may come first
	Own
)

var needTypes = [...]uint32{Time: pgtype.TimestamptzOID, Token: pgtype.TextOID, Draws: pgtype.BoolOID, ID: pgtype.Int8OID,
	Setting: pgtype.TextOID, Rivals: pgtype.Int8OID, Own: 0}

// Bind returns the rehearsal of one execution.
func (q *Query) Bind(statement *wire.Query, supply func(Need) []byte) wire.Query {
	bound := statement.Extensible(len(q.Needs))
	bound.SQL, bound.Once, bound.ResultFormats = q.SQL, false, []int16{pgtype.BinaryFormatCode}
	for _, need := range q.Needs {
		format := int16(pgtype.TextFormatCode)
		if need.Kind == Time || need.Kind == Own {
			format = pgtype.BinaryFormatCode
		}
		bound.Append(supply(need), 0, format)
	}
	bound.ParamOIDs = q.oids
	return bound
}

// ReadsTime says whether the rehearsal needs the transaction's time.
func (q *Query) ReadsTime() bool { return slices.Contains(q.Needs, Need{Kind: Time}) }

// SpellsTime says whether a parameter is a word such as 'now', which a rehearsal would read as its own time.
func (q *Query) SpellsTime(statement *wire.Query) bool {
	return slices.ContainsFunc(q.times, func(i int) bool {
		return statement.ParamFormat(i) == pgtype.TextFormatCode && analyze.HasTimeWord(statement.Params[i])
	})
}

// writer writes a rehearsal. It keeps the first obstacle or error, and goes on.
type writer struct {
	*Statement
	table    *Table
	query    Query
	own      int // parameters of the statement itself
	err      error
	repeats  bool                                    // what it writes now is evaluated again if the statement must run after all
	fired    []int                                   // the columns that it names, if a batch must
	timeUses int                                     // expressions that read the time
	draw     func(sequence *catalog.Relation) string // nil where nextval is an obstacle
}

func newWriter(s *Statement, t *Table, paramOIDs []uint32) *writer {
	w := &writer{Statement: s, table: t, own: len(paramOIDs), query: Query{oids: slices.Clone(paramOIDs)}}
	for i, oid := range paramOIDs {
		if family(oid) == 0 && oid != pgtype.JSONOID && oid != pgtype.JSONBOID { // domains, ranges and arrays too
			w.query.times = append(w.query.times, i)
		}
	}
	w.block(strings.Contains(s.SQL, "cleave_"), ErrOwnName)
	if t != nil {
		w.admit(t, s.Kind == Insert)
	}
	return w
}

// admit takes a table that the statement uses. Inserts says that it only adds rows of its own to that.
func (w *writer) admit(t *Table, inserts bool) {
	w.block(t.Obstacle != "", t.Obstacle)
	w.block(t.RowSecurity && !inserts, ErrRowSecurity)
}

func (w *writer) block(when bool, obstacle Obstacle) {
	if when && w.err == nil {
		w.err = obstacle
	}
}

// note takes an error of the parser or the printer, which another try would meet again.
func (w *writer) note(err error) {
	w.block(err != nil, ErrUnwritten)
}

// need returns the parameter that holds a value.
func (w *writer) need(n Need) string {
	at := slices.Index(w.query.Needs, n)
	if at < 0 {
		at, w.query.Needs, w.query.oids = len(w.query.Needs), append(w.query.Needs, n), append(w.query.oids, needTypes[n.Kind])
	}
	return fmt.Sprintf("$%d", w.own+at+1)
}

func (w *writer) parse(expression string) *pg.Node {
	n, err := analyze.ParseExpression(expression)
	if w.note(err); err != nil {
		return pg.MakeAConstIntNode(0, 0)
	}
	return n
}

func (w *writer) print(n *pg.Node) string {
	text, err := analyze.PrintExpression(n)
	w.note(err)
	return "(" + text + ")"
}

// columns gives the SQL that stands for a reference to a column, or "" to leave it as it is.
type columns func(*pg.ColumnRef) string

func (w *writer) noColumns(*pg.ColumnRef) string {
	w.block(true, ErrWholeRow)
	return "NULL"
}

// columnsOf names the table's columns by ColumnName. A reference has no qualifier, or the given one.
func (w *writer) columnsOf(alias string) columns {
	return func(ref *pg.ColumnRef) string {
		qualifier, name := analyze.SplitName(ref.GetFields())
		if i := w.table.index(name); i >= 0 && (qualifier == "" || qualifier == alias) {
			return ColumnName(w.table.Columns[i].Number)
		}
		return w.noColumns(ref)
	}
}

// now returns an expression as the rehearsal evaluates it.
func (w *writer) now(n *pg.Node, resolve columns) string {
	n = proto.CloneOf(n)
	if reads, _ := txtime.Replace(proto.CloneOf(n), "$1"); reads {
		_, err := txtime.Replace(n, w.need(Need{Kind: Time}))
		w.note(err)
		w.timeUses++
	}
	w.adapt(n, resolve)
	return w.print(n)
}

// adapt changes a tree in place for the rehearsal, and looks for whatever would mean something else there.
func (w *writer) adapt(tree proto.Message, resolve columns) {
	analyze.Replace(tree, func(n *pg.Node) *pg.Node {
		text := ""
		switch m := analyze.Unwrap(n).(type) {
		case *pg.ColumnRef:
			if text = resolve(m); text == "" {
				return n
			}
		case *pg.FuncCall:
			text = w.call(m)
		case *pg.TypeCast:
			w.checkCast(m)
		case *pg.A_Const:
			w.block(analyze.HasTimeWord(m.GetSval().GetSval()) && w.mayBeTime(), ErrTimeWord)
		case *pg.ParamRef, *pg.A_Expr, *pg.BoolExpr, *pg.NullTest, *pg.BooleanTest, *pg.CaseExpr, *pg.CaseWhen, *pg.CoalesceExpr, *pg.MinMaxExpr,
			*pg.A_ArrayExpr, *pg.List, *pg.String, *pg.CollateClause, *pg.SQLValueFunction, *pg.RowExpr, *pg.NamedArgExpr, *pg.Integer, nil:
		default:
			w.block(true, ErrSubquery)
		}
		if text == "" {
			return nil
		}
		return w.parse(text)
	})
}

func (w *writer) checkCast(cast *pg.TypeCast) {
	_, name := analyze.SplitName(cast.GetTypeName().GetNames())
	w.block(strings.HasPrefix(name, "reg") || name == "oid", ErrOID)
}

// mayBeTime says whether the statement itself has a word such as 'now'. A default's shows in its tree: see Resolved.
func (w *writer) mayBeTime() bool {
	return slices.ContainsFunc(analyze.Find[*pg.A_Const](w.tree), func(c *pg.A_Const) bool { return analyze.HasTimeWord(c.GetSval().GetSval()) })
}

// portable are the functions that are not immutable, and yet depend on nothing but the session's settings and the clock.
var portable = append(strings.Fields(`to_char to_date to_number to_timestamp date_part date_trunc extract timezone make_timestamptz
	date "time" timestamp timestamptz numeric text length concat concat_ws format quote_literal array_to_string convert_to convert_from
	to_json to_jsonb row_to_json json_build_object json_build_array jsonb_build_object jsonb_build_array to_tsvector
	current_database current_schema`), volatile...)

// volatile are those of them that give another result each time.
var volatile = strings.Fields(`statement_timestamp clock_timestamp random gen_random_uuid uuidv4 uuidv7 uuid_generate_v4 gen_random_bytes`)

// styles are the settings that those functions, and PostgreSQL's own casts and operators, heed.
var styles = strings.Fields(`search_path timezone datestyle intervalstyle extra_float_digits bytea_output lc_monetary lc_numeric lc_time default_text_search_config`)

// isCarried says whether a setting has the session's value on a rehearsal's connection.
func isCarried(setting string) bool {
	return strings.Contains(setting, ".") && !strings.HasPrefix(setting, "cleave.") ||
		setting == "application_name" || setting == "role" || slices.Contains(styles, setting)
}

// call returns what stands for a call, or "" if that stays.
func (w *writer) call(call *pg.FuncCall) string {
	schema, name := analyze.SplitName(call.GetFuncname())
	overloads := w.catalog.Functions(w.plan.Path, schema, name)
	builtin := len(overloads) > 0 && !slices.ContainsFunc(overloads, func(f *catalog.Function) bool { return !f.Builtin && f.Language != "c" })
	argument, constant := "", false
	if len(call.GetArgs()) > 0 {
		argument, constant = stringConstant(call.GetArgs()[0])
	}
	switch {
	case builtin && name == "nextval" && constant && w.draw != nil:
		parts := append([]string{""}, catalog.SplitName(argument)...)
		if sequence := w.catalog.Lookup(w.plan.Path, parts[len(parts)-2], parts[len(parts)-1]); sequence != nil && sequence.Group == w.Table.Group {
			return w.draw(sequence)
		}
	case builtin && name == "current_setting" && constant && isCarried(strings.ToLower(argument)):
		w.block(slices.ContainsFunc(call.GetArgs()[1:], func(n *pg.Node) bool { return n.GetAConst().GetVal() == nil }), ErrUnknownCode) // a null gives null
		if w.repeats {
			w.query.Rereads = append(w.query.Rereads, strings.ToLower(argument))
		}
		return fmt.Sprintf("coalesce(%s, %s)", w.need(Need{Kind: Setting, Name: strings.ToLower(argument)}), w.print(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: call}}))
	case builtin && slices.Contains(portable, name):
		// Only an insert's values are evaluated once, however often they are used, and kept if it must run after all.
		w.block(w.Kind != Insert && slices.Contains(volatile, name), ErrUnknownCode)
		w.query.SortedIDs = w.query.SortedIDs || name == "uuidv7"
		return ""
	case len(overloads) > 0 && !slices.ContainsFunc(overloads, func(f *catalog.Function) bool { return !w.isPure(f) }):
		return ""
	}
	w.block(true, ErrUnknownCode)
	return "NULL"
}

func (w *writer) isPure(f *catalog.Function) bool {
	return f.Immutable && (f.Builtin || f.Language == "c") && (w.Kind == Read || !f.Aggregate && !f.ReturnsSet)
}

func stringConstant(n *pg.Node) (string, bool) {
	for n.GetTypeCast() != nil && n.GetTypeCast().GetTypeName().GetTypmods() == nil { // which could shorten it
		n = n.GetTypeCast().GetArg()
	}
	return n.GetAConst().GetSval().GetSval(), n.GetAConst().GetSval() != nil
}

// stored returns an expression of the table's definition, which PostgreSQL evaluates again when the batch writes the row.
func (w *writer) stored(expression string, resolve columns) string {
	n := w.parse(expression)
	for _, call := range analyze.Find[*pg.FuncCall](n) {
		schema, name := analyze.SplitName(call.GetFuncname())
		w.block(!slices.ContainsFunc(w.catalog.Functions(nil, schema, name), w.isPure), ErrUnknownCode)
	}
	w.block(len(analyze.Find[*pg.SQLValueFunction](n)) > 0, ErrUnknownCode)
	analyze.Replace(n, func(n *pg.Node) *pg.Node {
		if n.GetColumnRef() == nil {
			return nil
		}
		return w.parse(resolve(n.GetColumnRef()))
	})
	return w.print(n)
}

// checks returns the condition that a row passes the table's checks, and those of some columns.
func (w *writer) checks(of func(column int) bool) string {
	terms := []string{"true"}
	for _, check := range w.table.Checks {
		terms = append(terms, w.stored(check, w.columnsOf(""))+" IS NOT FALSE")
	}
	for i, c := range w.table.Columns {
		if !of(i) {
			continue
		}
		if c.NotNull {
			terms = append(terms, fmt.Sprintf("pg_catalog.num_nulls(%s) = 0", ColumnName(c.Number)))
		}
		for _, check := range c.DomainChecks {
			terms = append(terms, w.stored(check, func(*pg.ColumnRef) string { return ColumnName(c.Number) })+" IS NOT FALSE")
		}
	}
	return "(" + strings.Join(terms, " AND ") + ")"
}

// maxEntry is well below the size of an entry that a B-tree refuses.
const maxEntry = 2000

// indexable returns the condition that a row's new index entries are sure to be made. It fails if an index's expression would.
func (w *writer) indexable(row image) string {
	terms := []string{"true"}
	for _, index := range w.table.Indexes {
		var values []string
		for _, term := range index.Terms {
			values = append(values, w.stored(term, w.columnsOf("")))
		}
		limit := math.MaxInt32
		if index.Bounded {
			limit = maxEntry
		}
		term := fmt.Sprintf("CASE WHEN %s THEN pg_catalog.pg_column_size(ROW(%s)) <= %d ELSE true END",
			w.stored(cmp.Or(index.Predicate, "true"), w.columnsOf("")), strings.Join(values, ", "), limit)
		if w.Kind == Insert || w.of(term, row) != term {
			terms = append(terms, w.of(term, row))
		}
	}
	return strings.Join(terms, " AND ")
}

// returning returns the expressions of a RETURNING list.
func (w *writer) returning(alias string) []string {
	return w.listResults(alias, func(n *pg.Node) string { return w.now(n, w.columnsOf(alias)) })
}

// listResults is returning, with another way to write any item but a star.
func (w *writer) listResults(alias string, write func(*pg.Node) string) (list []string) {
	for _, item := range analyze.Results(w.tree) {
		value := item.GetResTarget().GetVal()
		if fields := value.GetColumnRef().GetFields(); len(fields) == 0 || fields[len(fields)-1].GetAStar() == nil {
			list = append(list, write(value))
			continue
		}
		qualifier, _ := analyze.SplitName(value.GetColumnRef().GetFields())
		w.block(qualifier != "" && qualifier != alias || w.tree.GetUpdateStmt().GetFromClause() != nil, ErrReturnsMore)
		list = append(list, w.table.image()...)
	}
	return list
}

// image is a row as an expression for each column.
type image []string

func (t *Table) image() image {
	row := make(image, len(t.Columns))
	for i, c := range t.Columns {
		row[i] = ColumnName(c.Number)
	}
	return row
}

// of returns an expression as it reads of another image of the row.
func (w *writer) of(expression string, row image) string {
	var pairs []string
	for i, c := range w.table.Columns {
		pairs = append(pairs, ColumnName(c.Number), row[i])
	}
	return strings.NewReplacer(pairs...).Replace(expression)
}

// generate gives an image its generated columns.
func (w *writer) generate(row image) {
	for i, c := range w.table.Columns {
		if c.Generated {
			if value := w.stored(c.Default, w.columnsOf("")); w.Kind == Insert || w.of(value, row) != value {
				row[i] = c.assign(w.of(value, row), c.Base)
			}
		}
	}
}

// selectList names each column of an image.
func (w *writer) selectList(row image) string {
	items := make([]string, len(row))
	for i, c := range w.table.Columns {
		items[i] = row[i] + " AS " + ColumnName(c.Number)
	}
	return strings.Join(items, ", ")
}

// values returns the image's columns for the router to keep. One that is not portable is always null.
func (w *writer) values() (list []string) {
	for _, c := range w.table.Columns {
		if list = append(list, ColumnName(c.Number)); !c.Portable {
			list[len(list)-1] = "NULL::pg_catalog.bytea"
		}
	}
	return list
}

func may(privilege, table string) string {
	return fmt.Sprintf("pg_catalog.has_table_privilege(%s::pg_catalog.regclass, '%s')", literal.Text(table), privilege)
}

// opens returns the condition that the role has a privilege, and that the table is still stored and published as it was defined.
// Like the statement itself, it cannot pass a lock that shuts writers out.
func (t *Table) opens(privilege string) string {
	return fmt.Sprintf("CASE WHEN %s THEN (SELECT cleave.open_table(%s::pg_catalog.regclass, "+
		"CASE WHEN cleave.planned_publishing(%[2]s::pg_catalog.regclass) OPERATOR(pg_catalog.=) %s THEN %s ELSE '' END)) ELSE false END",
		may(privilege, t.Table), literal.Text(t.Table), literal.Text(t.PublishedWrites), literal.Text(t.Files))
}

// mayWrite also rules out a session in which triggers and foreign keys are off, or that would misread the text of a default or a check.
const mayWrite = `NOT pg_catalog.current_setting('transaction_read_only')::pg_catalog.bool
	AND pg_catalog.current_setting('session_replication_role') <> 'replica' AND pg_catalog.current_setting('array_nulls')::pg_catalog.bool
	AND NOT pg_catalog.current_setting('transform_null_equals')::pg_catalog.bool`
