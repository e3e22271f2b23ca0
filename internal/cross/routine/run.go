package routine

import (
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/base/shortcut"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// Session is the client's, in the middle of one of its statements.
type Session interface {
	// Call runs a statement as if the client had sent it.
	Call(wire.Query) (Answer, error)
	// Counted is Call for a write that calls cleave.note_row. It returns how often that has, even with an error.
	Counted(wire.Query) (_ Answer, stored int, _ error)
	// Waits says whether a call has been answered, and waits behind later ones. See Floats.
	Waits() bool
	// Land runs all such calls.
	Land() error
	// Evaluate runs queries that use no table in any store of the transaction. It returns their notices, even with an error.
	Evaluate(...wire.Query) ([]*pgconn.Notice, error)
	// Describe returns a query's columns.
	Describe(sql string) ([]pgproto3.FieldDescription, error)
	// Tell sends the client a notice.
	Tell(*pgconn.Notice) error
	// Catch returns a call's error if the transaction can go on after it, from a savepoint, and otherwise nil.
	Catch(error) *pgconn.PgError
	// TypeName returns a result's type as SQL.
	TypeName(oid uint32, modifier int32) (string, error)
	// Standing returns its present role and search_path.
	Standing() (role string, path []string)
	// Takes says whether the session has a shortcut.
	Takes(shortcut.Set) bool
}

// Answer is a call's.
type Answer struct {
	Columns []pgproto3.FieldDescription
	Rows    [][][]byte
	Count   int64
}

const (
	// MaxBytes bounds what a router holds for one call's answer, one function's, and the events of one statement's triggers.
	MaxBytes = 128 << 20

	maxRuns    = 2000 // of one copy; each takes as long as all its calls so far
	minGuesses = 16
)

// run is one call of a function.
type run struct {
	*Copy
	session     Session
	transitions map[string][]byte // see oldRows

	values  [][]byte // its inputs, and then its calls' answers
	bytes   int
	counts  []string
	results map[*call][]column
	heard   int             // events other than calls that have been acted on
	warned  bool            // of its error
	caught  *pgconn.PgError // the last error that it has been given
	set     [][][]byte      // the rows that it has returned
	open    []*block        // those that have a savepoint
}

// finish runs a copy until it returns, and gives its outputs. Checks go ahead of its first run.
func (r *run) finish(checks ...wire.Query) ([][]byte, error) {
	r.results = map[*call][]column{}
	outputs, err := r.repeat(checks)
	if err == nil {
		return outputs, r.leave(nil)
	}
	return nil, r.within(err)
}

// within adds the function to an error's context.
func (r *run) within(err error) error {
	return located(err, func(where string) string { return strings.TrimSpace(where + "\n" + r.frame()) })
}

func (r *run) frame() string {
	if r.function.Language == "sql" {
		return "SQL function " + quote(r.function.Name)
	}
	return "PL/pgSQL function " + r.function.Name + "()"
}

// located returns a store's error with another context, and no place in a text that its client has not sent.
func located(err error, context func(string) string) error {
	raised, ok := err.(*pgconn.PgError) //nolint:errorlint // one that is wrapped, or the router's own, is known by what it is
	if !ok || raised.Routine == "" {
		return err
	}
	e := *raised
	e.Position, e.InternalPosition, e.InternalQuery, e.Where = 0, 0, "", context(e.Where)
	return &e
}

func (r *run) repeat(checks []wire.Query) ([][]byte, error) {
	for range maxRuns {
		if r.assignsTimes && slices.ContainsFunc(r.values, timeWord.Match) {
			return nil, unsupported.StoredCode.Errorf("function %s uses several stores, and may assign 'now' or its like to a variable", r.function.Name)
		}
		known, guesses, warns := len(r.counts), 0, r.warns()
		if r.session.Takes(shortcut.GuessedCounts) {
			guesses = max(minGuesses, known)
		}
		notices, failure := r.session.Evaluate(append(checks,
			wire.Query{SQL: giveSQL, Params: [][]byte{literal.NullableArray(r.values), []byte(literal.Array(r.counts))}},
			wire.Query{SQL: r.script(r.results, known, guesses, warns), Once: true})...)
		outputs, returned, err := r.follow(notices)
		switch checks = nil; {
		case err != nil || returned:
			return outputs, err
		case failure != nil:
			return nil, r.own(failure)
		case len(r.counts) == known && warns == r.warns():
			return nil, unsupported.StoredCode.Errorf("function %s has taken another way when it ran again", r.function.Name)
		}
	}
	return nil, sqlstate.Errorf(sqlstate.TooLarge, "function %s uses several stores, and has needed the results of more than %d statements", r.function.Name, maxRuns)
}

// warns says whether a copy must tell of its error before it raises that. The error fails its store, which the calls that have waited
// may still need, or the events ahead of it: a handler's for their savepoints, and a set's for its columns.
func (r *run) warns() bool {
	return r.session.Waits() || !r.warned && (r.function.ReturnsSet || slices.ContainsFunc(r.blocks, func(b *block) bool { return b.protected }))
}

// own returns the function's error for its copy's.
func (r *run) own(err error) error {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && r.caught != nil && e.Code == r.caught.Code && e.Message == r.caught.Message {
		return r.caught
	}
	return located(err, func(string) string { return "" })
}

// follow acts on a run's new events, as far as its guesses have been right.
func (r *run) follow(notices []*pgconn.Notice) (outputs [][]byte, returned bool, err error) {
	heard := 0
	for _, n := range notices {
		kind, number, values := r.eventOf(n)
		if kind != callEvent {
			if heard++; heard <= r.heard {
				continue
			}
			r.heard++
		}
		right := true
		switch kind {
		case returnEvent:
			return values, true, nil
		case callEvent:
			right, err = r.answer(r.calls[number], values)
		case failEvent:
			r.warned, err = true, r.session.Land()
		case recordEvent:
			err = r.checkModifiers()
		case nextEvent:
			err = r.next(values)
		case savepointEvent:
			err = r.enter(r.blocks[number])
		case rollbackEvent:
			err = r.undo(r.blocks[number])
		default:
			n.Where = r.frame()
			err = r.session.Tell(n)
		}
		if err != nil || !right {
			return nil, false, err
		}
	}
	return nil, false, nil
}

// eventOf returns no kind for a notice of the function's own. One that imitates an event can ask for nothing that the function could not do.
func (r *run) eventOf(n *pgconn.Notice) (kind string, number int, values [][]byte) {
	var fields []*string
	if n.Code != eventCode || json.Unmarshal([]byte(n.Message), &fields) != nil || len(fields) < 2 || fields[0] == nil || fields[1] == nil {
		return "", 0, nil
	}
	number, err := strconv.Atoi(*fields[1])
	if limit := map[bool]int{true: len(r.calls), false: max(len(r.blocks), 1)}[*fields[0] == callEvent]; err != nil || number < 0 || number >= limit {
		return "", 0, nil
	}
	for _, field := range fields[2:] {
		values = append(values, bytesOf(field))
	}
	return *fields[0], number, values
}

func bytesOf(text *string) []byte {
	if text == nil {
		return nil
	}
	return append([]byte{}, *text...)
}

// answer runs a call, and says whether the copy has guessed its outcome.
func (r *run) answer(c *call, arguments [][]byte) (guessed bool, _ error) {
	values, err := r.valuesOf(c, arguments)
	if err == nil {
		err = r.leave(c.within)
	}
	if err != nil {
		return false, err
	}
	a, failed, err := r.send(c, values)
	if err == nil && c.use == takeValue && a.Count > 1 {
		err = sqlstate.Errorf("21000", "query returned more than one row")
	}
	if err != nil {
		return false, r.catch(c, err, failed)
	}
	c.tried.Store(true)
	if c.use == takeValue && a.Count == 0 {
		a.Rows, a.Count = [][][]byte{{nil}}, 1
	}
	if r.counts = append(r.counts, strconv.FormatInt(a.Count, 10)); c.use == countRows {
		if c.returned {
			err = r.keep(c, values, a)
		}
		return a.Count == guessedCount || !r.countsMatter, err
	}
	return false, r.keep(c, values, a)
}

// value is a parameter's.
type value struct {
	sqlType string
	text    []byte
	field   string // a dot and a name, if only that part is meant
}

// valuesOf returns those of a call's variables, with the types that they have now.
func (r *run) valuesOf(c *call, arguments [][]byte) (values []value, _ error) {
	for _, v := range c.variables {
		if v == oldRows || v == newRows {
			values = append(values, r.straightValue(v))
			continue
		}
		if len(arguments) < 2 || inexact.Match(arguments[0]) {
			return nil, unsupported.StoredCode.Errorf("function %s uses several stores, and cannot pass a value of the type of %s", r.function.Name, v)
		}
		values, arguments = append(values, value{sqlType: string(arguments[0]), text: arguments[1]}), arguments[2:]
	}
	return values, nil
}

// bound gives a statement those of some values that it has parameters for.
func (r *run) bound(sql string, values []value) (q wire.Query) {
	var used []int
	q.SQL = replaceParameters(sql, func(n int) string {
		v := values[n-1]
		if !slices.Contains(used, n) {
			used, q.Params = append(used, n), append(q.Params, v.text)
		}
		parameter := "$" + strconv.Itoa(slices.Index(used, n)+1)
		switch {
		case v.field != "":
			return "((" + parameter + "::" + v.sqlType + ")" + v.field + ")"
		case v.text == nil && !strings.HasSuffix(v.sqlType, "[]") && quirksOf(r.catalog, v.sqlType)&catalog.IsDomain != 0:
			return "(('{}'::" + v.sqlType + "[])[" + parameter + "::pg_catalog.int4])" // a null that passes no check, as in an insert's OLD
		}
		return "(" + parameter + "::" + v.sqlType + ")"
	})
	return q
}

func (r *run) columnsOf(fields []pgproto3.FieldDescription) ([]column, error) {
	columns := []column{}
	for _, field := range fields {
		name, err := r.session.TypeName(field.DataTypeOID, field.TypeModifier)
		if err != nil {
			return nil, err
		}
		columns = append(columns, column{name: string(field.Name), sqlType: name, oid: field.DataTypeOID, modifier: field.TypeModifier})
	}
	return columns, nil
}

// keep takes a call's rows.
func (r *run) keep(c *call, values []value, a Answer) error {
	columns, err := r.columnsOf(a.Columns)
	if err == nil && c.described != "" && len(columns) > 0 {
		err = r.withDomains(replaceParameters(c.described, func(n int) string { return "(NULL::" + values[n-1].sqlType + ")" }), columns)
	}
	if err != nil {
		return err
	}
	if earlier, ok := r.results[c]; ok && !slices.Equal(earlier, columns) || len(c.fills) > 1 && len(columns) != len(c.fills) ||
		slices.ContainsFunc(columns, func(c column) bool { return inexact.MatchString(c.sqlType) }) {
		return unsupported.StoredCode.Errorf("function %s uses several stores, and cannot take results of these types: %s", r.function.Name, c.sql)
	}
	if c.returned {
		return r.returnRows(columns, a.Rows)
	}
	r.results[c] = columns
	for _, row := range a.Rows {
		if r.values = append(r.values, row...); err == nil {
			err = r.hold(row)
		}
	}
	return err
}

// hold counts a row that the router keeps.
func (r *run) hold(row [][]byte) error {
	for _, value := range row {
		r.bytes += len(value) + 1
	}
	if r.bytes > MaxBytes {
		return sqlstate.Errorf(sqlstate.TooLarge, "function %s uses several stores, and has read more than %d MiB", r.function.Name, MaxBytes>>20)
	}
	return nil
}

// ofNoRow are the classes of errors that no row of a query causes.
var ofNoRow = []string{"08", "0A", "25", "3F", "40", "42", "53", "54", "55", "57", "58", "CL", "XX"}

// catch has the copy raise a call's error, if it has a handler that may want that.
func (r *run) catch(c *call, err error, count string) error {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && c.lazy && (!c.returned || c.within.protection() != nil) && !slices.Contains(ofNoRow, e.Code[:2]) {
		return unsupported.StoredCode.Errorf("function %s uses several stores, and cannot tell how far its loop would have come before this error: %s", r.function.Name, e.Message)
	}
	if c.within.protection() == nil || len(r.open) == 0 {
		return err
	}
	e := r.session.Catch(err)
	if e == nil {
		return err
	}
	r.caught, r.counts = e, append(r.counts, count)
	for _, field := range []string{e.Code, e.Message, e.Detail, e.Hint, e.ColumnName, e.ConstraintName, e.DataTypeName, e.TableName, e.SchemaName} {
		r.values = append(r.values, append([]byte{}, field...))
	}
	return r.command("ROLLBACK TO")
}

// Savepoint is the name of each that a block with an EXCEPTION clause has.
const Savepoint = "cleave block"

// Command returns one on that savepoint.
func Command(verb string) wire.Query { return wire.Query{SQL: verb + " " + quote(Savepoint)} }

func (r *run) command(verb string) error {
	_, err := r.session.Call(Command(verb))
	return err
}

func (r *run) enter(b *block) error {
	if err := r.leave(b.within); err != nil {
		return err
	}
	r.open = append(r.open, b)
	return r.command("SAVEPOINT")
}

// leave releases the savepoints of the blocks that the function has left, now that it is in this one.
func (r *run) leave(now *block) error {
	for len(r.open) > 0 && r.open[len(r.open)-1] != now.protection() {
		r.open = r.open[:len(r.open)-1]
		if err := r.command("RELEASE"); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) undo(b *block) error {
	if err := r.leave(b); err != nil || len(r.open) == 0 {
		return err
	}
	if err := r.command("ROLLBACK TO"); err != nil {
		return err
	}
	return r.leave(b.within)
}
