package routine

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/base/shortcut"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A Describer asks a store about types.
type Describer interface {
	// Describe returns a query's columns.
	Describe(sql string) ([]pgproto3.FieldDescription, error)
	// TypeName returns a column's type as SQL, with its schema unless it is built in.
	TypeName(oid uint32, modifier int32) (string, error)
}

// Session is the client's, in the middle of one of its statements.
type Session interface {
	Describer

	// Call runs a statement as if the client had sent it.
	Call(wire.Query) (Answer, error)
	// Counted is Call for a write that calls cleave.note_row. It returns how often that has, even with an error.
	Counted(wire.Query) (_ Answer, stored int, _ error)
	// Waits says whether a call has been answered, and waits behind later ones. See Floats.
	Waits() bool
	// Land runs all such calls.
	Land() error
	// Evaluate runs queries that use no table in any store of the transaction. It returns how many have succeeded.
	Evaluate(*Heard, ...wire.Query) (int, error)
	// Analyzer returns that of the latest catalog, which is as late as any that a call has run under.
	Analyzer() *analyze.Cache
	// Tell sends the client a notice.
	Tell(*pgconn.Notice) error
	// Catch returns a call's error if the transaction can go on after it, from a savepoint, and otherwise nil.
	Catch(error) *pgconn.PgError
	// InReachOfHandler says whether the transaction has a savepoint.
	InReachOfHandler() bool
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

	values      [][]byte // its inputs, and then its calls' answers, each a column at a time
	bytes       int
	counts      []string
	results     map[*call][]column
	proofs      []string          // code that reads its new values ahead of the function's own
	clock       []string          // likewise for every run, since each may be in another store
	warned      bool              // of its error, and so it has nothing more to tell
	caught      []*pgconn.PgError // the errors that it has been given
	tried       []bool            // of each call, as it was when a trial failed, which that must do in every run
	failedTrial bool
	set         [][][]byte // the rows that it has returned
	open        []*block   // those that have a savepoint
}

// finish runs a copy until it returns, and gives its outputs. Checks go ahead of its first run.
func (r *run) finish(checks ...wire.Query) ([][]byte, error) {
	r.results, r.tried = map[*call][]column{}, make([]bool, len(r.calls))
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
	if err := r.proveInputs(); err != nil {
		return nil, err
	}
	for range maxRuns {
		known, warned := len(r.counts), r.warned
		heard, failure, err := r.once(checks)
		if checks = nil; err != nil {
			return nil, err
		}
		if warned {
			heard.notices = nil
		}
		outputs, returned, err := r.follow(r.settled(heard, failure != nil))
		switch {
		case err != nil || returned:
			return outputs, err
		case failure != nil && !heard.full():
			return nil, r.own(failure)
		case len(r.counts) > known || r.warned != warned:
		case heard.full():
			return nil, r.errTooLarge()
		default:
			return nil, r.errStrayed()
		}
	}
	return nil, sqlstate.Errorf(sqlstate.TooLarge, "function %s uses several stores, and has needed the results of more than %d statements", r.function.Name, maxRuns)
}

// once runs the copy. The failure is the function's own.
func (r *run) once(checks []wire.Query) (_ *Heard, failure, _ error) {
	if err := r.requireSameTypes(); err != nil {
		return nil, nil, err
	}
	for i := 0; !r.failedTrial && i < len(r.calls); i++ {
		r.tried[i] = r.calls[i].tried.Load()
	}
	heard, guesses := &Heard{landmarks: 1 + min(len(r.counts), 1)}, 0
	if r.session.Takes(shortcut.GuessedCounts) {
		guesses = max(minGuesses, len(r.counts))
	}
	evaluate := func(warns bool) (int, error) {
		return r.session.Evaluate(heard, append(checks,
			wire.Query{SQL: giveSQL, Params: [][]byte{literal.NullableArray(r.values), []byte(literal.Array(r.counts))}},
			wire.Query{SQL: r.script(guesses, warns), Once: true})...)
	}
	succeeded, failure := evaluate(r.warns())
	if failure == nil && heard.passed < heard.landmarks { // it has warned of an error
		succeeded, failure = evaluate(false)
	}
	switch r.proofs = nil; {
	case succeeded < len(checks):
		return nil, nil, r.own(failure)
	case heard.passed < heard.landmarks:
		return nil, nil, cmp.Or(r.blame(failure), r.errStrayed())
	}
	return heard, failure, nil
}

// blame takes the error of SQL that only the translation has, which no handler may catch. It leaves a fault's or an interruption's as it is.
func (c *Copy) blame(err error) error {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Routine != "" && !slices.Contains([]string{"08", "40", "53", "57", "58", "CL"}, e.Code[:2]) {
		return c.refusal("%s", e.Message)
	}
	return err
}

// warns says whether a copy must tell of its error before it raises that. The error fails its store, which the calls that have waited
// may still need, or the events ahead of it: a handler's for their savepoints, and a set's for its columns.
func (r *run) warns() bool {
	return !r.warned && (r.session.Waits() || r.function.ReturnsSet || r.hasHandlers())
}

// own returns the function's error for its copy's. That may be a call's, which the copy has raised with all its fields.
func (r *run) own(err error) error {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		for _, caught := range slices.Backward(r.caught) {
			if slices.Equal(fieldsOf(caught), fieldsOf(e)) {
				return caught
			}
		}
	}
	return located(err, func(string) string { return "" })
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
	if isMisread(err) {
		return false, r.blame(err)
	} else if err != nil {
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
		if len(arguments) < 2 || arguments[0] == nil {
			return nil, r.refusal("its role may not use the schema of the type of %s, or that has a value which fails a domain's check", v)
		}
		if err := unfit(r.catalog, string(arguments[0])); err != nil {
			return nil, r.refusal("it %v", err)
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

// keep takes a call's rows.
func (r *run) keep(c *call, values []value, a Answer) error {
	columns, err := r.resultsOf(r.session, c, a.Columns, func(n int) string { return "NULL::" + values[n-1].sqlType })
	if err == nil {
		err = r.withModifiers(c, values, columns)
	}
	if err != nil {
		return r.blame(err)
	}
	if earlier, ok := r.results[c]; ok && !slices.Equal(earlier, columns) || len(c.fills) > 1 && len(columns) != len(c.fills) {
		return r.refusal("it cannot take results of these types: %s", c.sql)
	}
	if c.returned {
		return r.returnRows(columns, a.Rows)
	}
	r.results[c] = columns
	for i, column := range columns {
		from := len(r.values)
		for _, row := range a.Rows {
			r.values = append(r.values, row[i])
		}
		if err := cmp.Or(r.hold(sizeOfRow(r.values[from:])), r.proveColumn(column, from)); err != nil {
			return err
		}
	}
	return nil
}

func sizeOfRow(row [][]byte) (bytes int) {
	for _, value := range row {
		bytes += len(value) + 1
	}
	return bytes
}

// hold counts what the router keeps.
func (r *run) hold(bytes int) error {
	if r.bytes += bytes; r.bytes > MaxBytes {
		return r.errTooLarge()
	}
	return nil
}

func (r *run) errTooLarge() error {
	return sqlstate.Errorf(sqlstate.TooLarge, "function %s uses several stores, and has more than %d MiB of results and notices", r.function.Name, MaxBytes>>20)
}
