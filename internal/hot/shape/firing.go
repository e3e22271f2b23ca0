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

// A deferred update's own triggers fire in its batch, if nothing that the client is told can depend on them. They may set
// columns that the update neither tests nor returns, and add rows to logs: tables that have no rule to refuse those by.

// Firing is what a batch needs to run an update so that its triggers fire as they would have for the client.
type Firing struct {
	Named    []string       // the columns that the statement sets, quoted, whether or not it changes them
	Time     int            // the input that has the transaction's time, or -1
	Settings map[string]int // likewise, by name
	Logs     []Target
	Draws    []string // the sequences that the triggers draw from
	// FailureNote names the note by which a store remembers, for a day or more, that triggers of this definition have failed in a batch.
	FailureNote string
}

// Triggered is what a router needs to know of the same.
type Triggered struct {
	Touched []int // the numbers of the columns that the triggers may set
	Logs    []*Table
	Draws   []*catalog.Relation
}

// Source is the store that a statement is rehearsed in.
type Source struct {
	First    bool
	Has      func(*catalog.Relation) bool
	Describe func(sql string, oids []uint32) (Resolved, error)
	Define   func(*catalog.Relation) (*Table, error)
}

// triggers looks through the triggers that an update fires.
type triggers struct {
	Triggered
	*writer // of no rehearsal: it only judges expressions, as those of an insert, which are evaluated once
	source  Source

	identities []*catalog.Relation // those of Draws that take no privilege
	defined    []string            // the settings that they would raise for the lack of
}

// fire gives a probe its Firing, and adds what the triggers need to the condition that the update is allowed.
func (w *splitter) fire(p *Probe, set []int, source Source, allowed string) string {
	statement, plan := *w.Statement, *w.plan
	statement.Kind, statement.plan = Insert, &plan
	ts := &triggers{writer: &writer{Statement: &statement, table: w.table, repeats: true}, source: source}
	ts.draw = func(sequence *catalog.Relation) string {
		ts.Draws = append(ts.Draws, sequence)
		return "NULL"
	}
	early, late := false, false
	for trigger, def := range w.firedBy(catalog.Update, set) {
		plan.Path = w.plan.Path
		ts.read(trigger.Name, def)
		early, late = early || def.GetTiming() == before && readStamp(trigger.Source) == nil, late || def.GetTiming() != before
	}
	ts.block(early && late && p.picks != 1, ErrBothTriggers) // a batch takes one at a time
	ts.block(ts.query.SortedIDs, ErrTriggerIDs)
	// A batch fires triggers only after all its other writes.
	ts.block(w.table.Published || slices.ContainsFunc(ts.Logs, func(log *Table) bool { return log.Published }), ErrPublishedTrigger)
	ts.keepApart(p)
	ts.block(w.catalog.HasHiddenCode(), ErrHidden) // no store shows the trees of a function that it has not run
	time := w.plan.Time
	ts.block(time.Own || time.Keyword && source.First || time.Statement || time.Spells, ErrOwnTime)
	if w.err = cmp.Or(w.err, ts.err); w.err != nil {
		return "false"
	}

	f := &Firing{Time: -1, Settings: map[string]int{}, FailureNote: "\x00triggers " + w.table.Digest}
	carry := func(expression string) int {
		w.split(w.parse(expression), w.noColumns, nil)
		return len(w.inputs) - 1
	}
	if time.Stored {
		f.Time = carry("now()")
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(ts.query.Rereads, styles...)))) { // a batch's connection may have other defaults
		f.Settings[name] = carry("pg_catalog.current_setting(" + literal.Text(name) + ", true)")
	}
	for _, i := range set {
		f.Named = append(f.Named, w.table.Columns[i].Quoted)
	}
	terms := []string{allowed}
	for _, log := range ts.Logs {
		f.Logs, terms = append(f.Logs, log.Target), append(terms, log.opens("INSERT"))
	}
	for _, sequence := range ts.Draws {
		if f.Draws = append(f.Draws, sequence.Qualified); !slices.Contains(ts.identities, sequence) {
			terms = append(terms, mayDraw(sequence))
		}
	}
	for _, name := range ts.defined {
		terms = append(terms, InputName(f.Settings[name])+" IS NOT NULL")
	}
	p.Spec.Update.Firing, p.Triggered, p.Sets = f, ts.Triggered, append(p.Sets, ts.Touched...)
	return f.unlessFailed(strings.Join(terms, " AND "))
}

// read takes one trigger.
func (ts *triggers) read(name string, def *pg.CreateTrigStmt) {
	at := slices.IndexFunc(ts.Table.Triggers, func(t *catalog.Trigger) bool { return t.Name == name })
	if ts.block(at < 0, ErrRedefined); ts.err != nil {
		return
	}
	trigger := ts.Table.Triggers[at]
	reaction := analyze.ReadReaction(trigger.Function, trigger.Before)
	if ts.block(reaction == nil || !trigger.Row || def.GetIsconstraint() || def.GetTransitionRels() != nil, ErrReacts); ts.err != nil {
		return
	}
	if def.GetWhenClause() != nil {
		ts.judge(def.GetWhenClause())
	}
	if trigger.Function.Path != nil {
		ts.plan.Path = trigger.Function.Path
	}
	for _, name := range reaction.Sets {
		if i := ts.table.index(name); i >= 0 {
			ts.Touched = append(ts.Touched, ts.table.Columns[i].Number)
		} else {
			ts.block(true, ErrReacts)
		}
	}
	for _, statement := range reaction.Statements {
		if in := statement.GetInsertStmt(); in != nil {
			ts.insert(in)
			continue
		}
		query := statement.GetSelectStmt()
		ts.block(!proto.Equal(query, &pg.SelectStmt{TargetList: query.GetTargetList(), Op: query.GetOp(), LimitOption: query.GetLimitOption()}), ErrReacts)
		for _, item := range query.GetTargetList() {
			ts.judge(item.GetResTarget().GetVal())
		}
	}
}

// judge takes an expression that a trigger evaluates.
func (ts *triggers) judge(n *pg.Node) {
	ts.tree = n
	for _, call := range analyze.Find[*pg.FuncCall](n) {
		if _, function := analyze.SplitName(call.GetFuncname()); function == "current_setting" && len(call.GetArgs()) > 0 &&
			!call.GetArgs()[len(call.GetArgs())-1].GetAConst().GetBoolval().GetBoolval() {
			name, _ := stringConstant(call.GetArgs()[0])
			ts.defined = append(ts.defined, strings.ToLower(name))
		}
	}
	ts.now(n, func(*pg.ColumnRef) string { return "" })
}

// insert takes a trigger's insert into a log.
func (ts *triggers) insert(in *pg.InsertStmt) {
	rel := target(in.GetRelation(), ts.plan, ts.catalog)
	ts.block(!listsValues(in) || in.GetOnConflictClause() != nil || in.GetReturningList() != nil, ErrReacts)
	if ts.block(rel == nil || rel == ts.Table || rel.Group != ts.Table.Group, ErrLog); ts.err != nil {
		return
	}
	log, err := ts.source.Define(rel)
	if ts.err = err; err != nil {
		return
	}
	if !slices.Contains(ts.Logs, log) {
		ts.Logs = append(ts.Logs, log)
	}
	ts.block(log.Obstacle != "" || log.RowSecurity || len(log.Checks) > 0 ||
		slices.ContainsFunc(rel.Triggers, func(t *catalog.Trigger) bool { return t.Events&catalog.Insert != 0 }), ErrLog)
	lists := in.GetSelectStmt().GetSelectStmt().GetValuesLists()
	if lists == nil {
		lists = []*pg.Node{nil} // DEFAULT VALUES
	}
	for _, list := range lists {
		values := &writer{Statement: &Statement{tree: &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: in}}}, table: log}
		given := values.givenValues(list.GetList().GetItems())
		ts.err = cmp.Or(ts.err, values.err)
		ts.logRow(log, given)
	}
}

// logRow takes one row of such an insert. Each unique key must include a new id, and each parent must be the updated row.
func (ts *triggers) logRow(log *Table, given []*pg.Node) {
	var fresh []string
	for i, c := range log.Columns {
		value, drawn := given[i], len(ts.Draws)
		if value == nil && c.Default != "" {
			value = ts.parse(c.Default)
		}
		if ts.block(len(c.DomainChecks) > 0 || value == nil && c.NotNull, ErrLog); value == nil {
			continue
		}
		if ts.judge(value); isFresh(value) {
			fresh = append(fresh, c.Quoted)
		}
		if c.Identity && given[i] == nil {
			ts.identities = append(ts.identities, ts.Draws[drawn:]...)
		}
	}
	for _, key := range log.Relation.ForeignKeys {
		for i, at := range log.indexes(key.ChildColumns) {
			record, field := analyze.SplitName(given[max(at, 0)].GetColumnRef().GetFields())
			ts.block(key.Parent.OID != ts.Table.OID || record != "new" && record != "old" || field != key.ParentColumns[i].Name, ErrLog)
		}
	}
	for _, u := range log.Uniques {
		ts.block(!slices.ContainsFunc(u.Terms, func(term string) bool { return slices.Contains(fresh, term) }), ErrLog)
	}
}

// keepApart makes sure that no answer rests on a column that the triggers set.
func (ts *triggers) keepApart(p *Probe) {
	old, row := ts.table.image(), ts.table.image()
	for i, c := range ts.table.Columns {
		if slices.Contains(ts.Touched, c.Number) {
			row[i] = "NULL"
			ts.block(len(c.DomainChecks) > 0 || c.NotNull && slices.Contains(p.Sets, c.Number) ||
				slices.Contains(p.Reads, c.Number) || slices.Contains(p.Spec.Update.Returns, c.Number), ErrTouches)
		}
	}
	touched, checks := slices.Clone(row), ts.checks(func(int) bool { return false })
	ts.Kind = Update
	ts.generate(row)
	ts.block(!slices.Equal(row, touched) || ts.of(checks, row) != checks || ts.indexable(row) != ts.indexable(old) || ts.keepKeys(row) != ts.keepKeys(old), ErrTouches)
}

// unlessFailed returns NULL in place of a condition, if the store has the FailureNote.
func (f *Firing) unlessFailed(condition string) string {
	return fmt.Sprintf(`CASE WHEN (SELECT cleave.last_lock_note(pg_catalog.decode('%x', 'hex'), 'none')) = 0 THEN %s END`, f.FailureNote, condition)
}
