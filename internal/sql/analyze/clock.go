package analyze

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// Time says where a statement reads its transaction's time, which decides how it can be given another store's.
type Time struct {
	InText   bool                // in the statement, or in a default that can be written into it
	Stored   bool                // in functions or stored expressions, which every store but the first can give any time
	Own      bool                // in code that sees only the time of the store that runs it
	Parses   bool                // it may make a time of a text that it computes, or takes from JSON
	Clock    bool                // it reads the clock itself, which needs no sharing
	Words    bool                // a constant of the statement has one of TimeWords, which may be only text
	Cascades []*catalog.Relation // in what a foreign key's action fires on these tables
}

// Any says whether the statement reads the time at all.
func (t *Time) Any() bool { return t.InText || t.Stored || t.Own || t.Cascades != nil }

// readsTime says whether an expression is now() or one of its like.
func readsTime(m message) bool {
	switch n := m.(type) {
	case *pg.FuncCall:
		schema, name := SplitName(n.Funcname)
		return (name == "now" || name == "transaction_timestamp") && (schema == "" || schema == "pg_catalog") && n.Args == nil
	case *pg.SQLValueFunction:
		return n.Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N
	}
	return false
}

// TimeWords are the words that a time type reads as its transaction's time or day.
var TimeWords = []string{"now", "today", "tomorrow", "yesterday"}

// timeWordMark follows a string with such a word in a shape key, so that it shares no plan with a fixed time.
const timeWordMark = "\x04"

// longestTime is more than any time or range takes. An array of times can be longer.
const longestTime = 128

func mayBeTimeWord(literal string) bool {
	literal = strings.TrimLeft(literal, "eE'$")
	return HasTimeWord(strings.TrimRight(literal, "'$"))
}

// HasTimeWord says whether a value has one of TimeWords, and is short enough for a time or looks like an array.
func HasTimeWord[T string | []byte](value T) bool {
	if len(value) > longestTime && (value[0] != '{' || value[len(value)-1] != '}' || value[1] == '"' && isLetter(value[2])) {
		return false
	}
	for start, i := 0, 0; i <= len(value); i++ {
		if i < len(value) && value[i]|0x20 >= 'a' && value[i]|0x20 <= 'z' {
			continue
		}
		for _, word := range TimeWords {
			if i-start == len(word) && value[start]|0x20 == word[0] && strings.EqualFold(string(value[start:i]), word) {
				return true
			}
		}
		start = i + 1
	}
	return false
}

// TimeWord returns the word of a cast such as 'now'::timestamp or date 'today', in lower case, or else "".
func TimeWord(n *pg.TypeCast) string {
	word := strings.ToLower(strings.Trim(n.GetArg().GetAConst().GetSval().GetSval(), " "))
	schema, name := SplitName(n.GetTypeName().GetNames())
	if !slices.Contains(TimeWords, word) || schema != "" && schema != "pg_catalog" || n.GetTypeName().GetArrayBounds() != nil {
		return ""
	}
	if name == "date" || name == "timestamp" || name == "timestamptz" || word == "now" && (name == "time" || name == "timetz") {
		return word
	}
	return ""
}

// parsesTime says whether an expression may read a time from something other than a constant or a parameter.
func parsesTime(m message) bool {
	switch n := m.(type) {
	case *pg.TypeCast:
		_, to := SplitName(n.GetTypeName().GetNames())
		from := uncast(n.GetArg())
		return (to == "date" || strings.HasPrefix(to, "time")) && from.GetAConst() == nil && from.GetParamRef() == nil
	case *pg.FuncCall:
		_, name := SplitName(n.GetFuncname())
		return strings.HasPrefix(name, "json") && strings.Contains(name, "_record")
	}
	return false
}

func (a *analysis) noteTime(s scope) {
	switch t := &a.plan.Time; {
	case s.own:
		t.InText = true
	case s.fixed:
		t.Own = true
	default:
		t.Stored = true
	}
}

func (a *analysis) noteClock(c catalog.Clock) {
	t := &a.plan.Time
	t.Stored, t.Own = t.Stored || c == catalog.SharedClock, t.Own || c == catalog.OwnClock
}

// timeInDDL looks for the time in the value that a new or retyped column takes in existing rows. A partition's bound is evaluated
// in one store, as a stored expression is.
func (a *analysis) timeInDDL(s scope, tree *pg.Node) {
	a.plan.Time.Stored = a.plan.Time.Stored || ComputesBound(tree)
	for _, cmd := range tree.GetAlterTableStmt().GetCmds() {
		if kind := cmd.GetAlterTableCmd().GetSubtype(); kind == pg.AlterTableType_AT_AddColumn || kind == pg.AlterTableType_AT_AlterColumnType {
			Walk(cmd, func(m message) bool {
				if readsTime(m) {
					a.noteTime(s)
				}
				return true
			})
		}
	}
}

// TakesDefaults says whether the defaults that an INSERT uses can be written into it. A constant changes nothing in
// a query's grouping, but would be one branch's alone in a UNION, and its type may have no equality for DISTINCT.
func TakesDefaults(n *pg.InsertStmt) bool {
	source := n.GetSelectStmt().GetSelectStmt()
	expands := slices.ContainsFunc(source.GetValuesLists(), func(row *pg.Node) bool { return Find[*pg.A_Star](row) != nil })
	return n != nil && n.WithClause == nil && !usesDefault(n.OnConflictClause) && !expands &&
		source.GetLarg() == nil && source.GetDistinctClause() == nil && (source == nil || source.ValuesLists != nil || n.Cols != nil)
}

// IsSpelled says whether a column's default reads the time, and means the same when it is written into an INSERT: it has one
// value for the whole statement, whenever it is evaluated, and names nothing that the caller might not be allowed to.
func IsSpelled(c *catalog.Column) bool {
	d := c.Default
	return d != nil && d.Clock == catalog.SharedClock && c.TypeOID < firstUserOID && !c.Domain && len(d.Sequences) == 0 &&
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
	t := &inner.plan.Time
	if t.Stored || t.Own {
		add(&a.plan.Time.Cascades, k.Child.Root)
	}
	for _, table := range t.Cascades {
		add(&a.plan.Time.Cascades, table)
	}
}

var timeWords = regexp.MustCompile(`(?i)\bnow"?\s*(\(|/\*|--)|\b(transaction_timestamp|current_(timestamp|date|time)|localtime(stamp)?)\b`)

// sharedTime is how cleave.shared writes those.
var sharedTime = regexp.MustCompile(`\bcleave\. ?"?\w+`)

// StoresTime says whether any function, view, policy, constraint or default that cannot be spelled out reads the time.
func (c *Cache) StoresTime() bool { return c.storesTime() }

func storesTime(c *catalog.Catalog) bool {
	return slices.ContainsFunc(c.AllFunctions(), func(f *catalog.Function) bool {
		return f.Extension == "moddatetime" || f.Uses.Clock != catalog.NoClock || timeWords.MatchString(f.Source)
	}) || slices.ContainsFunc(c.Relations, func(r *catalog.Relation) bool {
		return max(r.Query.Clock, r.Policies.Clock, r.Rules.Clock) != catalog.NoClock ||
			slices.ContainsFunc(r.Columns, func(c *catalog.Column) bool {
				return c.Default != nil && c.Default.Clock == catalog.SharedClock && !c.Domain && !IsSpelled(c)
			}) ||
			slices.ContainsFunc(r.Checks, func(check *catalog.Check) bool { return check.Uses.Clock != catalog.NoClock })
	})
}
