package shape

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/literal"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/txtime"
)

// PostgreSQL runs the application's functions, in a rehearsal or in a batch. Their bodies are read only to make sure that they
// use no table and nothing of their connection, and to learn what they must be given: settings, the time and sequences.

// code looks through functions.
type code struct {
	*writer // of no rehearsal: it only judges

	// insert takes a function's insert. It is nil if a rehearsal runs them, which can store nothing but may fail.
	insert func(*pg.InsertStmt)

	actor     string // an expression for the role that the present function runs as
	entered   []*catalog.Function
	calls     []string // the names of those that are called
	sequences []*catalog.Relation
	rights    []string // conditions that their roles may do all that they do, with tokenName for the token
	defined   []string // the settings that they would raise for the lack of
	trials    []trial  // of the outermost ones
	inserting string   // the statement that is being taken
	clock     bool     // they may read that
	random    bool     // they may give another result each time
}

const tokenName = "cleave_token_"

// contained are the traits of a statement whose functions leave nothing on its connection.
const contained = analyze.Sequences | analyze.Settings | analyze.MayWrite | analyze.Blind | analyze.Notes | analyze.Locks | analyze.TimeClock |
	analyze.TimeInText | analyze.TimeInDefaults | analyze.TimeStored | analyze.TimeInKeyword | analyze.TimeInWords | analyze.TimeParses

func newCode(w *writer) *code {
	statement, plan := *w.Statement, *w.plan
	statement.Kind, statement.plan = Insert, &plan
	c := &code{writer: &writer{Statement: &statement, table: w.table, repeats: true, sets: true}, actor: "current_user"}
	c.called = c
	c.draw = func(sequence *catalog.Relation) string {
		c.sequences = append(c.sequences, sequence)
		c.rights = append(c.rights, fmt.Sprintf("(SELECT cleave.may_draw(%s, %s, %s))", tokenName, c.actor, literal.Text(sequence.Qualified)))
		return "NULL"
	}
	return c
}

// judge takes an expression or a query that a function evaluates.
func (c *code) judge(n *pg.Node) {
	n = proto.CloneOf(n)
	if reads, _ := txtime.Replace(n, "$1"); reads {
		c.timeUses++
	}
	c.tree = n
	c.block(len(analyze.Find[*pg.RangeVar](n)) > 0, errUsesTable)
	c.block(c.mayBeTime(), "it may spell a time as a word")
	for _, call := range analyze.Find[*pg.FuncCall](n) {
		_, function := analyze.SplitName(call.GetFuncname())
		if args := call.GetArgs(); function == "current_setting" && len(args) > 0 && !args[len(args)-1].GetAConst().GetBoolval().GetBoolval() {
			name, _ := stringConstant(args[0])
			c.defined = append(c.defined, strings.ToLower(name))
		}
		c.clock = c.clock || function == "clock_timestamp" || function == "uuidv7"
		c.random = c.random || slices.Contains(volatile, function)
		c.call(call)
	}
	c.checkOperatorsAndCasts(n)
}

// evaluate is judge for a query, or for a value that a column takes.
func (c *code) evaluate(n *pg.Node, column *Column) {
	if c.judge(n); len(c.entered) <= 1 {
		c.trials = append(c.trials, trial{value: n, insert: c.inserting, column: column})
	}
}

const errUsesTable Obstacle = "a trigger or a function of the application can use a table or its connection, or tell its client something"

// take follows a call that may mean any of these functions.
func (c *code) take(overloads []*catalog.Function) {
	c.block(!c.plan.Only(contained) || len(c.plan.Rereads) > 0, errUsesTable)
	c.block(c.plan.Time.Statement, errOwnTime)
	for _, f := range overloads {
		c.block(c.insert == nil && c.plan.Time.Keyword && (f.Uses.Clock != catalog.NoClock || analyze.TimeKeyword.MatchString(f.Source)), errOwnTime)
		if c.calls = append(c.calls, f.Name); c.insert != nil {
			c.rights = append(c.rights, fmt.Sprintf(`NOT EXISTS (SELECT FROM pg_catalog.pg_proc WHERE proname OPERATOR(pg_catalog.=) %[1]s
				AND NOT (pg_catalog.has_function_privilege(%[2]s, oid, 'EXECUTE') AND pg_catalog.has_schema_privilege(%[2]s, pronamespace, 'USAGE')))`, literal.Text(f.Name), c.actor))
		}
		if !c.isPure(f) {
			c.enter(f, analyze.ReadRoutine(f, c.insert == nil))
		}
	}
}

// enter takes a function with its body, or with nil if that is not plain.
func (c *code) enter(f *catalog.Function, body *analyze.Reaction) {
	uses := f.Uses
	c.block(body == nil || len(c.entered) > maxDepth || len(uses.Reads)+len(uses.Locks)+len(uses.Writes) > 0 ||
		slices.ContainsFunc(f.Sets, func(name string) bool { return name != "search_path" }), errUsesTable)
	if c.err != nil {
		return
	}
	defer func(path []string, actor string) {
		c.plan.Path, c.actor, c.entered = path, actor, c.entered[:len(c.entered)-1]
	}(c.plan.Path, c.actor)
	if c.entered = append(c.entered, f); f.Path != nil {
		c.plan.Path = f.Path
	}
	if f.Definer != "" {
		c.actor = literal.Text(f.Definer)
	}
	c.takeStored(uses)
	for _, statement := range body.Statements {
		if in := statement.GetInsertStmt(); in != nil && c.insert != nil {
			c.insert(in)
		} else if c.block(statement.GetSelectStmt() == nil, errUsesTable); c.err == nil {
			c.evaluate(statement, nil)
		}
	}
}

const maxDepth = 4 // of calls

// takeStored takes a body or the arguments' defaults that PostgreSQL keeps in parsed form, which does not show the settings that they read.
func (c *code) takeStored(uses catalog.Dependencies) {
	if uses.Clock != catalog.NoClock {
		c.timeUses++
	}
	for _, sequence := range uses.Sequences {
		if c.block(sequence.Group != c.Table.Group || c.draw == nil, errUnknownCode); c.err == nil {
			c.draw(sequence)
		}
	}
	for _, f := range uses.Functions {
		c.random = c.random || slices.Contains(volatile, f.Name)
		switch c.clock = c.clock || f.Name == "clock_timestamp" || f.Name == "uuidv7"; {
		case slices.Contains(volatile, f.Name) && c.Kind != Insert:
			c.block(true, errUnknownCode)
		case c.isPure(f), f.Builtin && (slices.Contains(portable, f.Name) || f.Name == "now" || f.Name == "nextval" && uses.Sequences != nil):
		default:
			c.take([]*catalog.Function{f})
		}
	}
}

// CodeDigest changes with any function that has one of these names.
func CodeDigest(cat *catalog.Catalog, names []string) string {
	sum := sha256.New()
	for _, name := range names {
		for _, f := range cat.FunctionsNamed(name) {
			fmt.Fprintf(sum, "%q %q %q %q %q %q %v %v %d\n", f.Schema, f.Arguments, f.Source, f.Path, f.Sets, f.Definer,
				slices.Concat(f.Uses.Reads, f.Uses.Locks, f.Uses.Writes, f.Uses.Sequences), f.Uses.Clock, len(f.Uses.Functions))
		}
	}
	return string(sum.Sum(nil))
}

// asPlanned returns the condition that the store's functions are those that have been read.
func (w *writer) asPlanned() string {
	return fmt.Sprintf("(SELECT cleave.is_as_planned(%d))", w.catalog.Schema)
}

// Calling is what an insert's rehearsal needs of its connection, since it runs the application's functions or draws from a CACHE.
type Calling struct {
	Calls    bool
	Sorts    bool                // it makes ids that sort by the time, which take turns as draws do
	Settings []string            // that those functions read
	Told     bool                // they read the time
	Draws    []*catalog.Relation // other than for the Slots
	Cached   []Slot              // those draws that the statement or a default makes itself
}

// UsesConnection says whether it needs anything.
func (c *Calling) UsesConnection() bool { return c.Calls || c.Draws != nil }

// guardCalls has the rehearsal run its functions only if they are as they were read, and under the transaction's time. It returns no row otherwise.
func (w *writer) guardCalls(r *Insertion) string {
	c := w.called
	if w.err == nil {
		w.err = c.err
	}
	r.Calls, r.Settings, r.Told, r.Draws = c.calls != nil, c.query.Rereads, c.timeUses > 0, append(r.Draws, c.sequences...)
	r.Sorts = w.query.SortedIDs || c.clock
	w.query.SortedIDs = r.Sorts
	for _, sequence := range r.Draws {
		if !slices.Contains(r.Spec.Sequences, sequence.Qualified) {
			r.Spec.Sequences = append(r.Spec.Sequences, sequence.Qualified)
		}
	}
	switch {
	case r.Told:
		r.Timed = false
		return fmt.Sprintf(" WHERE %s AND (SELECT cleave.set_time(%s, %s) IS NOT NULL)", w.asPlanned(), w.need(Need{Kind: Token}), w.need(Need{Kind: Time}))
	case r.Calls:
		return " WHERE " + w.asPlanned()
	}
	return ""
}
