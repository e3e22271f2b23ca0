package shape

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/literal"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A deferred write's own triggers fire in its batch, if nothing that the client is told can depend on them. They may set
// columns that the statement neither tests nor returns, and add rows to logs: tables that have no rule to refuse those by.

// Firing is what a batch needs to run a write so that its triggers and policies act as they would have for the client.
type Firing struct {
	Named    []string       // the columns that an update sets, quoted, whether or not it changes them
	Time     int            // the input that has the transaction's time, or -1
	Settings map[string]int // likewise, by name
	Logs     []Target
	Draws    []string // the sequences that the triggers draw from
	Calls    []string // the names of the functions that they or the policies call
	Code     string   // the CodeDigest of those
	Quiet    bool     // it has only policies, which hold for a replica too

	// Stride is the same for the updates that may share a statement, and empty for one that may not. LateTime says that their
	// AFTER triggers may read the time.
	Stride   string
	LateTime bool

	// Policed says that an update's rows can be locked only under its role, and its values of the Binding settings.
	Policed bool
	Binding []string

	// FailureNote names the note by which a store remembers, for a day or more, that triggers of this definition have failed in a batch.
	FailureNote string
}

// Triggered is what a router needs to know of the same.
type Triggered struct {
	Touched  []int // the numbers of the columns that the triggers may set
	Logs     []*Table
	LogDraws []*catalog.Relation
}

// Source is the store that a write is rehearsed in.
type Source struct {
	First    bool
	Has      func(*catalog.Relation) bool
	Describe func(sql string, oids []uint32) ([]uint32, error) // the types of a query's columns, by the first store's OIDs
	Define   func(*catalog.Relation) (*Table, error)
}

const (
	errReacts  Obstacle = "a trigger can raise, skip its row or use another table, or is not for each row"
	errTouches Obstacle = "a trigger sets a column that is tested, returned or part of a key"
	errLog     Obstacle = "a trigger inserts into a table that could refuse the row"
	errOwnTime Obstacle = "a trigger reads the time in a way that no store can be told"
)

// triggers looks through the triggers that a write fires.
type triggers struct {
	Triggered
	*code
	source Source

	raises bool

	event     catalog.Event // of a row that is known whole, for which the rest is
	blocks    []block
	tested    []int // the places of the columns that those decide by
	fires     bool  // some do more than the blocks
	logsEarly bool
}

func newTriggers(w *writer, source Source) *triggers {
	ts := &triggers{code: newCode(w), source: source}
	ts.code.insert = ts.insert
	return ts
}

// fire gives a probe its Firing, and adds what the triggers need to the condition that the update is allowed.
func (w *splitter) fire(p *Probe, set []int, source Source, allowed string) string {
	ts := newTriggers(w.writer, source)
	var names []string
	draws, clock := map[bool]bool{}, map[bool]bool{} // by whether the trigger fires before the row is written
	for trigger, def := range w.firedBy(catalog.Update, set) {
		early, drawn := def.GetTiming() == before, len(ts.sequences)
		ts.clock = clock[early]
		ts.read(trigger.Name, def)
		names, draws[early], clock[early] = append(names, trigger.Name), draws[early] || len(ts.sequences) > drawn, ts.clock
	}
	ts.clock = clock[true] || clock[false]
	ts.block(ts.raises, errReacts)
	passes, policed := w.policiesOfUpdate(p, ts)
	ts.keepApart(slices.Concat(p.Reads, p.Spec.Update.Returns, policed))
	f, needs := ts.firing(w.writer, func(expression string) (int, string) {
		w.split(w.parse(expression), w.noColumns, nil)
		return len(w.inputs) - 1, InputName(len(w.inputs) - 1)
	})
	f.Named, f.Policed, f.Binding = w.table.quoted(set), w.table.RowSecurity, p.Settings
	// One statement fires all its BEFORE triggers first, and a policy could have it take the rows in an index's order.
	if reorders := draws[true] && draws[false] || clock[true] && clock[false]; !reorders && !f.Policed {
		_, late := draws[false]
		f.Stride, f.LateTime = fmt.Sprintf("%q", names), late && f.Time >= 0
	}
	p.Spec.Update.Firing, p.Triggered, p.Sets = f, ts.Triggered, append(p.Sets, ts.Touched...)
	return f.unlessFailed(allowed + " AND " + passes + " AND " + needs)
}

// readTriggers takes those of an insert or an amendment, whose whole row is known.
func (w *writer) readTriggers(event catalog.Event, set []int, source Source) *triggers {
	ts := newTriggers(w, source)
	ts.event = event
	stamped, _ := w.findStamps(event, set)
	for trigger, def := range w.firedBy(event, set) {
		if stamped != nil && def.GetTiming() == before { // it gives the same values again
			ts.timeUses++
		} else {
			ts.read(trigger.Name, def)
		}
	}
	// A batch fires them a row at a time, and with the values that they have set.
	ts.block(ts.logsEarly && (w.RowCount() > 1 || ts.Touched != nil), errReacts)
	return ts
}

// fireOnRow is fire for those. It returns the condition that they will let the row through, and the Firing's inputs.
func (w *writer) fireOnRow(r *Insertion, ts *triggers, set []int, old, row image) (needs string, inputs []string) {
	ts.judgePolicies()
	ts.block(ts.clock, errOwnTime) // it would give another result later
	w.repeats, w.sets = true, true
	f, needs := ts.firing(w, func(expression string) (int, string) {
		inputs = append(inputs, w.now(w.parse(expression), w.noColumns))
		return len(inputs) - 1, inputs[len(inputs)-1]
	})
	if f.Quiet = !ts.fires && f.Time < 0 && old == nil; old != nil {
		f.Named = w.table.quoted(set)
	}
	w.block(!f.Quiet && (ts.fires || w.table.RowSecurity) && w.RowCount() > 1 && // one of its rows may refer to a later one
		slices.ContainsFunc(w.Table.ForeignKeys, func(key *catalog.ForeignKey) bool { return key.Parent.OID == w.Table.OID }), errReacts)
	drawn := len(w.called.sequences)
	needs = strings.Join(append(w.tryBlocks(ts, set, old, row), w.try(ts, old, row), needs), " AND ")
	if w.block(len(w.called.sequences) > drawn, errTrigger); !ts.fires && !w.table.RowSecurity && old == nil { // the rehearsal has done all
		return needs, nil
	}
	r.Spec.OnInsert, r.Triggered, r.inputs = f, ts.Triggered, len(inputs)
	return f.unlessFailed(needs), inputs
}

// numbersIn returns those of the columns that an expression reads.
func (t *Table) numbersIn(expression string) (numbers []int) {
	for _, c := range t.Columns {
		if strings.Contains(expression, ColumnName(c.Number)) {
			numbers = append(numbers, c.Number)
		}
	}
	return numbers
}

func (t *Table) quoted(columns []int) (names []string) {
	for _, i := range columns {
		names = append(names, t.Columns[i].Quoted)
	}
	return names
}

// firing returns the Firing, and the condition that the triggers have all that they need. Carry makes an expression an input.
func (ts *triggers) firing(w *writer, carry func(expression string) (index int, name string)) (*Firing, string) {
	time := w.plan.Time
	ts.block(time.Own || time.Keyword && ts.source.First || time.Statement || time.Spells, errOwnTime)
	f := &Firing{Time: -1, Settings: map[string]int{}, Calls: slices.Compact(slices.Sorted(slices.Values(ts.calls)))}
	if w.err = cmp.Or(w.err, ts.err); w.err != nil {
		return f, "false"
	}
	if f.Calls != nil {
		f.Code = CodeDigest(w.catalog, f.Calls)
	}
	f.FailureNote = "\x00triggers " + w.table.Digest + f.Code
	if ts.timeUses > 0 || time.Stored && w.Kind != Insert {
		f.Time, _ = carry("now()")
	}
	terms := []string{"true"}
	for _, setting := range slices.Compact(slices.Sorted(slices.Values(append(ts.query.Rereads, "search_path")))) {
		var name string
		if f.Settings[setting], name = carry("pg_catalog.current_setting(" + literal.Text(setting) + ", true)"); slices.Contains(ts.defined, setting) {
			terms = append(terms, name+" IS NOT NULL")
		}
	}
	for _, log := range ts.Logs {
		f.Logs = append(f.Logs, log.Target)
	}
	for _, sequence := range ts.sequences {
		if !slices.Contains(ts.LogDraws, sequence) {
			f.Draws, ts.LogDraws = append(f.Draws, sequence.Qualified), append(ts.LogDraws, sequence)
		}
	}
	for _, right := range slices.Compact(slices.Sorted(slices.Values(ts.rights))) {
		terms = append(terms, strings.Replace(right, tokenName, w.need(Need{Kind: Token}), 1))
	}
	return f, strings.Join(terms, " AND ")
}

// read takes one trigger.
func (ts *triggers) read(name string, def *pg.CreateTrigStmt) {
	at := slices.IndexFunc(ts.Table.Triggers, func(t *catalog.Trigger) bool { return t.Name == name })
	if ts.block(at < 0, "its table is being changed"); ts.err != nil {
		return
	}
	trigger := ts.Table.Triggers[at]
	reaction := analyze.ReadReaction(trigger.Function, trigger.Before, ts.event != 0)
	if ts.block(reaction == nil || !trigger.Row || def.GetIsconstraint() || def.GetTransitionRels() != nil, errReacts); ts.err != nil {
		return
	}
	ts.block(reaction.Compounds && trigger.Before && ts.event == catalog.Insert, errTrigger) // its rehearsal would only waste an id
	first := len(ts.trials)
	if ts.raises = ts.raises || reaction.Raises; def.GetWhenClause() != nil {
		ts.evaluate(asQuery(def.GetWhenClause()), nil)
	}
	for _, name := range reaction.Sets {
		i := ts.table.index(name)
		if ts.block(i < 0, errReacts); i >= 0 && trigger.Before {
			ts.Touched = append(ts.Touched, ts.table.Columns[i].Number)
		}
	}
	ts.enter(trigger.Function, reaction)
	if decides := reaction.Raises || reaction.Sets != nil; ts.err == nil && ts.event != 0 && (decides || trigger.Before || reaction.Declares || def.GetArgs() != nil) {
		ts.addBlock(trigger, def, decides, slices.Clone(ts.trials[first:]))
		ts.trials = ts.trials[:first]
	} else {
		ts.fires = true
	}
}

// insert takes a trigger's insert into a log.
func (ts *triggers) insert(in *pg.InsertStmt) {
	ts.inserting = ts.printInsert(in)
	defer func() { ts.inserting = "" }()
	if query := in.GetSelectStmt().GetSelectStmt(); query.GetTargetList() != nil { // it gives any number of such rows
		if ts.evaluate(in.GetSelectStmt(), nil); len(ts.entered) == 1 && query.GetFromClause() == nil && query.GetWhereClause() == nil {
			ts.trials = ts.trials[:len(ts.trials)-1] // its values are tried below
		}
		row := &pg.List{}
		for _, item := range query.GetTargetList() {
			row.Items = append(row.Items, item.GetResTarget().GetVal())
		}
		in = proto.CloneOf(in)
		in.SelectStmt.Node = &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{ValuesLists: []*pg.Node{{Node: &pg.Node_List{List: row}}}}}
	}
	rel := target(in.GetRelation(), ts.plan, ts.catalog)
	ts.block(!listsValues(in) || in.GetOnConflictClause() != nil || in.GetReturningList() != nil, errReacts)
	if ts.block(rel == nil || rel == ts.Table || rel.Group != ts.Table.Group, errLog); ts.err != nil {
		return
	}
	log, err := ts.source.Define(rel)
	if ts.err = err; err != nil {
		return
	}
	if !slices.Contains(ts.Logs, log) {
		ts.Logs = append(ts.Logs, log)
	}
	ts.rights = append(ts.rights, fmt.Sprintf("(SELECT cleave.open_log(%s, %s, %s, %s))", tokenName, ts.actor, literal.Text(log.Table), literal.Text(log.Files)))
	ts.block(log.Obstacle != "" || log.RowSecurity || len(log.Checks) > 0 ||
		slices.ContainsFunc(rel.Triggers, func(t *catalog.Trigger) bool { return t.Events&catalog.Insert != 0 }), errLog)
	for _, index := range log.Indexes { // a new row's error must come at its statement
		ts.block(ts.event != 0 && slices.ContainsFunc(append([]string{cmp.Or(index.Predicate, "true")}, index.Terms...), func(term string) bool { return mayFail(ts.parse(term)) }), errLog)
	}
	lists := in.GetSelectStmt().GetSelectStmt().GetValuesLists()
	if lists == nil {
		lists = []*pg.Node{nil} // DEFAULT VALUES
	}
	for _, list := range lists {
		values := &writer{Statement: &Statement{tree: &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: in}}}, table: log}
		given := values.givenValues(ts.withoutStars(list.GetList().GetItems()))
		ts.err = cmp.Or(ts.err, values.err)
		ts.logRow(log, given)
		ts.checkTypes(log, given)
	}
}

// withoutStars spells out NEW.* and OLD.* among a row's values.
func (ts *triggers) withoutStars(items []*pg.Node) (values []*pg.Node) {
	for _, item := range items {
		fields := slices.Concat(item.GetColumnRef().GetFields(), item.GetAIndirection().GetIndirection())
		if fields == nil || fields[len(fields)-1].GetAStar() == nil {
			values = append(values, item)
			continue
		}
		record := fields[0].GetString_().GetSval()
		ts.block(len(ts.entered) != 1 || len(item.GetColumnRef().GetFields()) != 2 || record != "new" && record != "old", errLog)
		for _, c := range ts.table.Columns {
			values = append(values, pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(record), pg.MakeStrNode(c.Name)}, 0))
		}
	}
	return values
}

// logRow takes one row of such an insert. Each unique key must include a new id, and each parent must be the written row.
func (ts *triggers) logRow(log *Table, given []*pg.Node) {
	var fresh []string
	own := len(ts.entered) == 1 // in a function that it calls, NEW could be anything
	for i, c := range log.Columns {
		value, rights := given[i], len(ts.rights)
		if value == nil && c.Default != "" {
			value = ts.parse(c.Default)
		}
		if ts.block(len(c.DomainChecks) > 0 || value == nil && c.NotNull, errLog); value == nil {
			continue
		}
		if ts.evaluate(value, c); own {
			ts.trials[len(ts.trials)-1].limit = log.limitOf(c)
		}
		if isFresh(value) {
			fresh = append(fresh, c.Quoted)
		}
		if c.Identity && given[i] == nil { // which takes no privilege on its sequence
			ts.rights = ts.rights[:rights]
		}
	}
	for _, key := range log.Relation.ForeignKeys {
		for i, at := range log.indexes(key.ChildColumns) {
			record, field := analyze.SplitName(given[max(at, 0)].GetColumnRef().GetFields())
			ts.block(!own || key.Parent.OID != ts.Table.OID || record != "new" && record != "old" || field != key.ParentColumns[i].Name, errLog)
		}
	}
	for _, u := range log.Uniques {
		ts.block(!slices.ContainsFunc(u.Terms, func(term string) bool { return slices.Contains(fresh, term) }), errLog)
	}
}

// keepApart makes sure that no answer rests on a column that the triggers set. It takes the numbers of those that the statement reads.
func (ts *triggers) keepApart(read []int) {
	old, row := ts.table.image(), ts.table.image()
	for i, c := range ts.table.Columns {
		if slices.Contains(ts.Touched, c.Number) {
			row[i] = "NULL"
			ts.block(len(c.DomainChecks) > 0 || slices.Contains(read, c.Number), errTouches)
		}
	}
	touched, checks := slices.Clone(row), ts.checks(func(int) bool { return false })
	ts.Kind = Update
	ts.generate(row)
	ts.block(!slices.Equal(row, touched) || ts.of(checks, row) != checks || ts.indexable(row) != ts.indexable(old) || ts.keepKeys(row) != ts.keepKeys(old), errTouches)
}

// unlessFailed returns NULL in place of a condition, if the store has the FailureNote.
func (f *Firing) unlessFailed(condition string) string {
	return fmt.Sprintf(`CASE WHEN (SELECT cleave.last_lock_note(pg_catalog.decode('%x', 'hex'), 'none')) = 0 THEN %s END`, f.FailureNote, condition)
}
