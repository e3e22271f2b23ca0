package analyze

import (
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// Time says where a statement reads its transaction's time, which decides how it can be given another store's.
// A keyword is CURRENT_TIMESTAMP or one of its like. Unlike now(), those heed no time that a store is told.
type Time struct {
	InText    bool // in the statement, or in a default that can be written into it
	Defaults  bool // in such a default
	Stored    bool // in code that heeds the time which its store is told
	Spells    bool // such code may make a time of a text, which could be one of TimeWords
	Keyword   bool // some of that code has a keyword, which every store but the first has replaced
	Block     bool // it is a DO block that may run a keyword, which can be replaced before it is sent
	Own       bool // in a keyword that no store replaces
	Parses    bool // it may make a time of a text that it computes, or takes from JSON
	Clock     bool // it reads the clock itself, which needs no sharing
	Statement bool // it may call statement_timestamp
	Words     bool // a constant of the statement has one of TimeWords, which may be only text

	Given    catalog.Clock // what a keyword comes to, if its dynamic SQL is given one
	Cascades []TimedCascade
}

// TimedCascade is a table on which a foreign key's action, which a router runs, reads the time.
type TimedCascade struct {
	Table *catalog.Relation
	Clock catalog.Clock
}

// Any says whether the statement reads the time at all.
func (t *Time) Any() bool { return t.InText || t.Stored || t.Own || t.Cascades != nil }

// Dynamic says whether the statement may run dynamic SQL.
func (t *Time) Dynamic() bool { return t.Given != catalog.NoClock || t.Block }

// Note adds stored code that reads the time.
func (t *Time) Note(c catalog.Clock) {
	t.Stored, t.Keyword, t.Own = t.Stored || c != catalog.NoClock, t.Keyword || c == catalog.KeywordClock, t.Own || c == catalog.OwnClock
}

// Needs returns the most demanding kind of such code.
func (t *Time) Needs() catalog.Clock {
	switch {
	case t.Own:
		return catalog.OwnClock
	case t.Keyword:
		return catalog.KeywordClock
	case t.Stored:
		return catalog.SharedClock
	}
	return catalog.NoClock
}

// TimeKeyword matches a text that may have a keyword.
var TimeKeyword = regexp.MustCompile(`(?i)\b(current_(timestamp|date|time)|localtime(stamp)?)\b`)

// StatementTime matches a text that may call statement_timestamp.
var StatementTime = regexp.MustCompile(`(?i)statement_timestamp`)

// clockOf says whether an expression is now() or one of its like, or a keyword.
func clockOf(m message) catalog.Clock {
	switch n := m.(type) {
	case *pg.FuncCall:
		if schema, name := SplitName(n.Funcname); (name == "now" || name == "transaction_timestamp") && (schema == "" || schema == "pg_catalog") && n.Args == nil {
			return catalog.SharedClock
		}
	case *pg.SQLValueFunction:
		if n.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N {
			return catalog.KeywordClock
		}
	}
	return catalog.NoClock
}

func (a *analysis) timeInExpression(s scope, m message) {
	t, parses := &a.plan.Time, parsesTime(m)
	t.Parses = t.Parses || parses
	a.noteTime(s, clockOf(m))
	if cast, ok := m.(*pg.TypeCast); ok {
		_, name := SplitName(cast.GetTypeName().GetNames())
		a.timeInType(name)
	}
	if n, ok := m.(*pg.A_Expr); ok && !s.own {
		a.plan.State.ComparesTimes = a.plan.State.ComparesTimes || areBothTimes(n.Lexpr, n.Rexpr) || areBothTimes(n.Rexpr, n.Lexpr)
	}
	if cast := a.cache.TextMadeTime(m) != nil; cast && s.own && !s.stored {
		t.InText = true
	} else if cast || a.cache.hidesTextMadeTime(m, s.own) {
		t.Stored, t.Spells = true, true
	}
}

// timeInType adds the checks and casts that a value of a type may pass.
func (a *analysis) timeInType(name string) {
	clock, checked := a.catalog.CheckClock(name)
	a.plan.Time.Note(clock)
	a.converts = a.converts || checked
}

// timeInTypesNamed takes each name in a function for a type's.
func (a *analysis) timeInTypesNamed(text string) {
	for _, name := range namesIn(text) {
		a.timeInType(name)
	}
}

func areBothTimes(statement, transaction *pg.Node) bool {
	_, name := SplitName(statement.GetFuncCall().GetFuncname())
	return name == "statement_timestamp" && transaction != nil && clockOf(Unwrap(transaction)) != catalog.NoClock
}

func (a *analysis) noteTime(s scope, c catalog.Clock) {
	switch t := &a.plan.Time; {
	case c == catalog.NoClock:
	case s.own:
		if t.InText = true; a.plan.Kind == DDL { // whose text the first store keeps
			t.Note(c)
		}
	case c == catalog.KeywordClock && s.block:
		t.Stored, t.Block = true, true
	case c == catalog.KeywordClock && s.fixed:
		t.Note(catalog.OwnClock)
	default:
		t.Note(c)
	}
}

var defines = regexp.MustCompile(`(?i)(^e?'|\$|;)\s*(create|alter)\b`)

// timeInStrings looks at a function's constants, which may become times or parts of its dynamic SQL.
func (a *analysis) timeInStrings(s scope, b body) {
	t := &a.plan.Time
	for _, text := range b.strings {
		if isTimeWord(text) || b.opaque && (spellsTime.MatchString(text) || castsToTime.MatchString(text)) {
			t.Stored, t.Spells = true, true
		}
		t.Statement = t.Statement || b.opaque && StatementTime.MatchString(text)
	}
	if !b.opaque {
		a.quotesKeyword = a.quotesKeyword || slices.ContainsFunc(b.strings, TimeKeyword.MatchString)
		return
	}
	if slices.ContainsFunc(b.strings, defines.MatchString) { // see cleave.shared_query
		s.fixed, s.block = true, false
	}
	switch {
	case s.block:
		t.Block = true
	case s.fixed:
		t.Given = catalog.OwnClock
	default:
		t.Given = max(t.Given, catalog.KeywordClock)
	}
	if b.pieces >= quotedValues {
		t.Stored, t.Spells = true, true
	}
	if b.pieces == anyText || b.pieces == arguments && !s.given || slices.ContainsFunc(b.strings, TimeKeyword.MatchString) {
		a.noteTime(s, catalog.KeywordClock)
	}
}

// timeOutOfSight adds the stored code that a statement may reach unseen, as by dynamic SQL. For a keyword in that, see Cache.KeywordOn.
func (a *analysis) timeOutOfSight() {
	t := &a.plan.Time
	if !a.plan.Opaque || a.plan.Kind == DDL {
		return
	}
	if a.quotesKeyword {
		t.Note(t.Given)
	}
	if t.Dynamic() {
		stored := a.cache.storedTime()
		t.Spells, t.Statement = t.Spells || stored.spells, t.Statement || stored.statement
	}
}

// timeInDDL looks for the time in the value that a new or retyped column takes in existing rows, and in a partition's bound.
func (a *analysis) timeInDDL(s scope, tree *pg.Node) {
	if ComputesBound(tree) { // which is evaluated in one store, as a stored expression is
		a.plan.Time.Note(catalog.KeywordClock)
	}
	for _, cmd := range tree.GetAlterTableStmt().GetCmds() {
		if kind := cmd.GetAlterTableCmd().GetSubtype(); kind == pg.AlterTableType_AT_AddColumn || kind == pg.AlterTableType_AT_AlterColumnType {
			Walk(cmd, func(m message) bool {
				a.noteTime(s, clockOf(m))
				return true
			})
			a.timeInFilling(s, cmd.GetAlterTableCmd().GetDef().GetColumnDef())
		}
	}
}

// timeInFilling adds the stored code behind such a value: a domain's default, functions, and casts of the rows' texts.
func (a *analysis) timeInFilling(s scope, column *pg.ColumnDef) {
	inner := newAnalysis(a.cache, s.path)
	fill := func(value *pg.Node) {
		Walk(value, func(m message) bool {
			if clockOf(m) == catalog.NoClock {
				inner.expression(scope{path: s.path}, m)
			}
			return true
		})
	}
	if column.GetRawDefault() != nil {
		fill(column.RawDefault)
	}
	for _, n := range column.GetConstraints() {
		if c := n.GetConstraint(); c.Contype == pg.ConstrType_CONSTR_DEFAULT {
			fill(c.RawExpr)
		}
	}
	inner.timeOutOfSight()
	t, its := &a.plan.Time, &inner.plan.Time
	if its.Dynamic() {
		its.Note(catalog.KeywordClock)
	}
	_, typeName := SplitName(column.GetTypeName().GetNames())
	t.Note(max(its.Needs(), a.catalog.DefaultClock(typeName)))
	t.Stored, t.Spells, t.Statement = t.Stored || inner.plan.Opaque, t.Spells || its.Spells, t.Statement || its.Statement
}

// TakesDefaults says whether the defaults that an INSERT uses can be written into it. A constant changes nothing in
// a query's grouping, but would be one branch's alone in a UNION, and its type may have no equality for DISTINCT.
func TakesDefaults(n *pg.InsertStmt) bool {
	source := n.GetSelectStmt().GetSelectStmt()
	expands := slices.ContainsFunc(source.GetValuesLists(), func(row *pg.Node) bool { return Find[*pg.A_Star](row) != nil })
	return n != nil && n.WithClause == nil && !usesDefault(n.OnConflictClause) && !expands &&
		source.GetLarg() == nil && source.GetDistinctClause() == nil && (source == nil || source.ValuesLists != nil || n.Cols != nil)
}

// IsSpelled says whether a column's default has a keyword, and means the same when it is written into an INSERT: it has one
// value for the whole statement, whenever it is evaluated, and names nothing that the caller might not be allowed to.
func IsSpelled(c *catalog.Column) bool {
	d := c.Default
	return d != nil && d.Clock == catalog.KeywordClock && c.TypeOID < firstUserOID && !c.Domain && len(d.Sequences) == 0 &&
		!slices.ContainsFunc(d.Functions, func(f *catalog.Function) bool { return !f.Builtin || f.Volatile })
}

// timeInCascade notes a table on which a foreign key's action, which a router runs, reads the time.
func (a *analysis) timeInCascade(s scope, k *catalog.ForeignKey, action catalog.Action, event catalog.Event) {
	if slices.Contains(a.cascading, k) {
		return
	}
	inner := newAnalysis(a.cache, s.path)
	inner.cascading = append(slices.Clip(a.cascading), k)
	inner.actNatively(scope{path: s.path}, k, action, event)
	a.stateInCascade(k.Child.Root, inner.plan)
	inner.timeOutOfSight()
	t, its := &a.plan.Time, &inner.plan.Time
	if its.Dynamic() && a.cache.KeywordOn(func(*catalog.Relation) bool { return true }, true) {
		its.Note(catalog.KeywordClock)
	}
	if its.Stored || its.Statement || inner.plan.Opaque {
		its.Cascades = append(its.Cascades, TimedCascade{k.Child.Root, its.Needs()})
	}
	for _, cascade := range its.Cascades {
		if !slices.Contains(t.Cascades, cascade) {
			t.Cascades = append(t.Cascades, cascade)
		}
	}
	t.Spells, t.Statement = t.Spells || its.Spells, t.Statement || its.Statement
}
