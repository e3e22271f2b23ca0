// Package routine runs PL/pgSQL and SQL that use several stores: triggers, and functions that a statement only calls.
//
// PostgreSQL runs a copy of the function, in which each statement or expression that uses a table or the session is a call. The copy
// names its next call in a notice, and returns. The router runs that as if its client had sent it, and then runs the copy again from the
// start, with all the answers so far. The copy has no effects and depends on nothing else, so it comes the same way each time.
// No backend ever waits for the router, and none has other rights than the client's.
package routine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A Copy is a function without its calls. It is shared, and does not change.
type Copy struct {
	catalog  *catalog.Catalog
	function *catalog.Function
	trigger  analyze.Trigger // if it is one's function
	path     []string

	described atomic.Pointer[form] // once a store has
	provenFor sync.Map             // the roles that have named a function's types, or run a straight trigger's copy to its end

	inputs, outputs []column // its arguments, or a trigger's variables; its result, or its OUT parameters
	calls           []*call
	blocks          []*block
	body            string   // has a mark for each part that depends on the types of a call's results
	straight        bool     // see runStraight
	countsMatter    bool     // it looks at FOUND or ROW_COUNT
	setsField       bool     // it assigns to a field of a record
	fields          []string // those of a trigger's rows that it names
	wholeRows       bool     // it may look at the others too
	collates        bool     // a variable's collation may matter to it
	conflicts       bool     // see mayConflict
	assignsTimes    bool     // it may make a time of a text, which a store would read by its own clock
}

type column struct {
	name, sqlType string
	oid           uint32 // as a store has described it
	modifier      int32
	domain        bool // of a record's field, whose null must meet no check
}

// block is one of PL/pgSQL's.
type block struct {
	number    int
	within    *block
	protected bool // it has an EXCEPTION clause
}

type copyKey struct {
	function *catalog.Function
	trigger  analyze.Trigger
	path     string
}

type copied struct {
	*Copy
	err error
}

// copyOf returns a function's copy, or says why it cannot span stores.
func copyOf(c *analyze.Cache, f *catalog.Function, trigger analyze.Trigger, path []string) (*Copy, error) {
	key := copyKey{f, trigger, strings.Join(path, "\x00")}
	known, ok := c.Copies.Load(key)
	if !ok {
		made := copied{Copy: &Copy{catalog: c.Catalog(), function: f, trigger: trigger, path: path}}
		if made.err = made.make(c); made.err != nil {
			made.err = fmt.Errorf("function %s.%s %w", f.Schema, f.Name, made.err)
		}
		known, _ = c.Copies.LoadOrStore(key, made)
	}
	return known.(copied).Copy, known.(copied).err //nolint:forcetypeassert // the key has nothing else
}

func (c *Copy) make(cache *analyze.Cache) error {
	switch f := c.function; {
	case f.Language != "plpgsql" && f.Language != "sql":
		return errors.New("is in neither PL/pgSQL nor SQL")
	case f.Variadic || f.Immutable || !f.Volatile && c.trigger.Table != nil:
		return errors.New("is VARIADIC or IMMUTABLE, or a trigger's and STABLE")
	case f.Drifted:
		return errors.New("differs between stores")
	}
	if c.assignsTimes = cache.AssignsTimes(c.function); c.assignsTimes && timeWord.MatchString(c.function.Source) {
		return errors.New("may assign 'now' or its like to a variable. Write now()")
	}
	w := &writer{Copy: c, cache: cache, scope: map[string]variable{"found": {sample: "NULL::bool"}}}
	if c.function.Language == "sql" {
		clear(w.scope)
	}
	if err := cmp.Or(w.declareInputs(), c.screenSettings(cache)); err != nil {
		return err
	}
	w.outermost = w.scope
	w.source = nameArguments(c.function.Source)
	w.tokens = analyze.Tokens(w.source)
	if err := w.screen(); err != nil {
		return err
	}
	var body string
	if c.function.Language == "sql" {
		body = w.sqlBody()
	} else {
		body = w.plpgsqlBody()
	}
	if w.returnsLate {
		body = "<<cleave_body>> BEGIN " + body + " END; " + w.converted("cleave_returned.f1")
		w.declarations.WriteString("cleave_returned record;")
	}
	c.body = fmt.Sprintf("<<%s>> DECLARE %s BEGIN %s %s END;", quote(c.function.Name), &w.declarations, markOf(0, proofMark), body)
	w.refuseSystemColumns()
	w.refuseLostModifiers()
	takesName := c.trigger.Table == nil && slices.ContainsFunc(c.inputs, func(input column) bool { return input.sqlType == `"name"` })
	if c.collates && (takesName || w.keepsName) {
		w.fail("takes a name, or keeps a text that is made of one in a record, which gives it collation C")
	}
	return w.err
}

func (w *writer) plpgsqlBody() string {
	body := w.statement()
	if w.err == nil && w.at < len(w.tokens) {
		w.fail("has text after its last END")
	}
	w.straight = w.err == nil && w.isStraight()
	return body + w.ending()
}

var triggerVariables = []column{
	{name: "tg_name", sqlType: "name"}, {name: "tg_when", sqlType: "text"}, {name: "tg_level", sqlType: "text"}, {name: "tg_op", sqlType: "text"},
	{name: "tg_relid", sqlType: "regclass"}, {name: "tg_relname", sqlType: "name"}, {name: "tg_table_name", sqlType: "name"},
	{name: "tg_table_schema", sqlType: "name"}, {name: "tg_nargs", sqlType: "int4"}, {name: "tg_argv", sqlType: "text[]"},
}

func (w *writer) declare(c column, given bool) {
	w.scope[c.name] = variable{sample: "NULL::" + c.sqlType}
	if fmt.Fprintf(&w.declarations, "%s %s", quote(c.name), c.sqlType); given {
		w.inputs = append(w.inputs, c)
		fmt.Fprintf(&w.declarations, " := cleave_values[%d]::%s", len(w.inputs), c.sqlType)
	}
	w.declarations.WriteString("; ")
}

// declareInputs declares what PostgreSQL gives a function.
func (w *writer) declareInputs() error {
	if table := w.trigger.Table; table != nil {
		tokens := analyze.Tokens(w.function.Source)
		for _, v := range slices.Concat([]column{{name: "old", sqlType: table.Qualified}, {name: "new", sqlType: table.Qualified}}, triggerVariables) {
			if slices.ContainsFunc(tokens, func(t analyze.Token) bool { return t.Text == v.name }) {
				w.declare(v, true)
			}
		}
		w.outputs = []column{{sqlType: table.Qualified}}
		w.passesRows(table, tokens)
		return w.err
	}
	return w.declareParameters()
}

func (w *writer) declareParameters() error {
	parameters, result, err := signature(w.function)
	if err != nil {
		return err
	}
	number := 0
	for _, p := range parameters {
		c, isVariable := column{name: p.Name, sqlType: typeName(p.ArgType)}, isInput(p) || w.function.Language != "sql"
		if isVariable {
			number++
		}
		alias := "cleave_arg_" + strconv.Itoa(number)
		if c.name == "" {
			c.name = alias
		}
		if isVariable {
			if w.declare(c, isInput(p)); c.name != alias {
				w.scope[alias] = w.scope[c.name]
				fmt.Fprintf(&w.declarations, "%s ALIAS FOR %s; ", alias, quote(c.name))
			}
		}
		if !isInput(p) || p.Mode == pg.FunctionParameterMode_FUNC_PARAM_INOUT {
			w.outputs, w.hasOut = append(w.outputs, c), true
		}
		if short := catalog.IsDomain | catalog.HasLength; isInput(p) && quirksOf(w.catalog, c.sqlType)&short == short {
			w.fail("takes a value of %s, a domain with a length", c.sqlType)
		}
	}
	if !w.hasOut {
		w.outputs = []column{{sqlType: typeName(result)}}
	}
	for _, c := range slices.Concat(w.inputs, w.outputs) {
		if w.hasOut && strings.HasPrefix(c.name, "cleave_arg_") && slices.Contains(w.outputs, c) {
			return errors.New("has an OUT parameter with no name")
		}
		w.passes(c.sqlType)
		w.carriesDeclared(c.sqlType)
	}
	return w.err
}

func signature(f *catalog.Function) (parameters []*pg.FunctionParameter, result *pg.TypeName, _ error) {
	trees, err := analyze.Parse("CREATE FUNCTION f(" + f.Arguments + ") RETURNS " + f.Result + " AS ''")
	if err != nil {
		return nil, nil, errors.New("has a signature that cannot be read")
	}
	return analyze.Find[*pg.FunctionParameter](trees[0]), trees[0].Stmt.GetCreateFunctionStmt().ReturnType, nil
}

func isInput(p *pg.FunctionParameter) bool {
	return p.Mode != pg.FunctionParameterMode_FUNC_PARAM_OUT && p.Mode != pg.FunctionParameterMode_FUNC_PARAM_TABLE
}

// typeName leaves out the length that the grammar gives a bare CHARACTER or BIT.
func typeName(t *pg.TypeName) string {
	var parts pgx.Identifier
	for _, name := range t.Names {
		parts = append(parts, name.GetString_().GetSval())
	}
	return parts.Sanitize() + strings.Repeat("[]", min(len(t.ArrayBounds), 1))
}

func quote(name string) string { return pgx.Identifier{name}.Sanitize() }

// nameArguments puts names in place of $1 and its like.
func nameArguments(source string) string {
	return replaceParameters(source, func(n int) string { return " cleave_arg_" + strconv.Itoa(n) + " " })
}

func replaceParameters(text string, with func(n int) string) string {
	var out strings.Builder
	copied := 0
	for _, t := range analyze.Tokens(text) {
		if digits, ok := strings.CutPrefix(t.Text, "$"); ok && !t.Name {
			if n, err := strconv.Atoi(digits); err == nil {
				out.WriteString(text[copied:t.Start] + with(n))
				copied = t.End
			}
		}
	}
	return out.String() + text[copied:]
}

// screen looks for the words that no copy could give their meaning.
func (w *writer) screen() error {
	for i, t := range w.tokens {
		_, checked := w.cache.Catalog().CheckClock(t.Text)
		switch {
		case !t.Name:
		case t.Text == w.function.Name && w.joined(i+1, 2) == ".found":
			return errors.New("names FOUND by the function's label")
		case t.Text == "found" || t.Text == "row_count":
			w.countsMatter = true
		case t.Text == "tg_relid" && !strings.HasPrefix(w.joined(i+1, 6), "::regclass::text"):
			return errors.New("uses TG_RELID other than as TG_RELID::regclass::text")
		case checked && w.cache.Catalog().Lookup(w.path, "", t.Text) == nil:
			return fmt.Errorf("uses type %s, whose checks read the time or call a function", t.Text)
		case slices.Contains([]string{"collate", "pg_context", "pg_exception_context", "pg_routine_oid", "assert_failure", "query_canceled"}, t.Text),
			strings.HasPrefix(t.Text, "cleave_") && !strings.HasPrefix(t.Text, "cleave_arg_"):
			return fmt.Errorf("uses %s", strings.ToUpper(t.Text))
		}
	}
	return nil
}

func (w *writer) joined(from, n int) (text string) {
	for _, t := range w.tokens[min(from, len(w.tokens)):min(from+n, len(w.tokens))] {
		text += t.Text
	}
	return text
}

// ending is for a function that runs past its last END.
func (w *writer) ending() string {
	what := "function"
	if w.trigger.Table != nil {
		what = "trigger procedure"
	} else if w.hasOut || w.returnsVoid() || w.function.ReturnsSet {
		return w.result("")
	}
	return "RAISE SQLSTATE '2F005' USING MESSAGE = " + literal.Text("control reached end of "+what+" without RETURN") + ";"
}

func (c *Copy) returnsVoid() bool { return c.function.Result == "void" }
