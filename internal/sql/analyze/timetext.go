package analyze

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/catalog"
)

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

func isTimeWord(literal string) bool {
	return slices.Contains(TimeWords, strings.ToLower(strings.Trim(literal, "' ")))
}

// spellsTime matches code that may make a time of one of TimeWords.
var spellsTime = regexp.MustCompile(`(?i)'(now|today|tomorrow|yesterday)'|(->>\s*'+\w+'+\s*\)|text|varchar)\s*::\s*(date|time)`)

// castsToTime matches a part of dynamic SQL, whose operands cannot be told from texts.
var castsToTime = regexp.MustCompile(`(?i)::\s*(date|time)|\bas\s+(date|time)[\w\s]*\)|\b(date|time\w*)\s+%L`)

var timeType = regexp.MustCompile(`^(date|time(stamp)?(tz)?|(date|ts|tstz)(multi)?range)$`)

// IsTimeType says whether the type of that name reads TimeWords.
func IsTimeType(name string) bool { return timeType.MatchString(name) }

// TextMadeTime returns the value that a cast makes a time, if that may be a text which only a store will see. It could then be
// one of TimeWords.
func (c *Cache) TextMadeTime(m proto.Message) *pg.Node {
	var to []*pg.Node
	var value *pg.Node
	switch n := m.(type) {
	case *pg.TypeCast:
		if n.GetTypeName().GetArrayBounds() == nil {
			to, value = n.GetTypeName().GetNames(), n.GetArg()
		}
	case *pg.FuncCall:
		if len(n.Args) == 1 {
			to, value = n.Funcname, n.Args[0]
		}
	}
	if _, name := SplitName(to); !IsTimeType(name) || uncast(value).GetAConst() != nil || uncast(value).GetParamRef() != nil || !c.mayBeText(value) {
		return nil
	}
	return value
}

var nestsTimes = regexp.MustCompile(`(?i)\b(date|time(stamp)?(tz)?|(date|ts|tstz)(multi)?range)\b`)

// hidesTextMadeTime says whether an expression may make times of the parts of a text, or of a document. The router sees for itself
// what is in a constant or a parameter of the client's.
func (c *Cache) hidesTextMadeTime(m message, own bool) bool {
	unseen := func(n *pg.Node) bool {
		return !own || Find[*pg.ColumnRef](n) != nil || Find[*pg.FuncCall](n) != nil || Find[*pg.A_Expr](n) != nil
	}
	switch n := m.(type) {
	case *pg.TypeCast:
		_, to := SplitName(n.GetTypeName().GetNames())
		whole := n.GetTypeName().GetArrayBounds() == nil && IsTimeType(to)
		return !whole && c.catalog.MayHoldTime(to) && unseen(n.Arg) && (c.mayBeText(n.Arg) || n.Arg.GetAArrayExpr() != nil && slices.ContainsFunc(n.Arg.GetAArrayExpr().Elements, c.mayBeText))
	case *pg.FuncCall:
		_, name := SplitName(n.Funcname)
		return catalog.ParsesByType(name) && slices.ContainsFunc(n.Args, unseen)
	case *pg.RangeTableFuncCol:
		return c.namesTime(n.TypeName)
	case *pg.JsonTableColumn:
		return c.namesTime(n.TypeName)
	case *pg.JsonFuncExpr:
		return c.namesTime(n.GetOutput().GetTypeName())
	}
	return false
}

func (c *Cache) namesTime(n *pg.TypeName) bool {
	_, name := SplitName(n.GetNames())
	return n != nil && c.catalog.MayHoldTime(name)
}

// mayAssignText says whether PL/pgSQL may put a text in a variable, a field or a result that is a time, which takes no cast.
func (c *Cache) mayAssignText(f *catalog.Function, b body) bool {
	if f.Language != "plpgsql" {
		return false
	}
	declared := f.Arguments + " " + f.Result + " " + f.Source
	var timed []string // variables
	for _, m := range declaration.FindAllStringSubmatch(declared, -1) {
		timed = append(timed, strings.ToLower(m[1]))
	}
	isTimed := func(name string) bool { return slices.Contains(timed, name) || c.columnNames()[name].time }
	mayBeText := func(target *pg.Node) bool {
		value := target.GetResTarget().GetVal()
		_, name := SplitName(value.GetColumnRef().GetFields())
		return c.mayBeText(value) && !slices.Contains(timed, name) && name != "new" && name != "old"
	}
	takesTime := nestsTimes.MatchString(f.Result) || slices.ContainsFunc(assignedTargets.FindAllStringSubmatch(f.Source, -1), func(m []string) bool {
		return slices.ContainsFunc(words.FindAllString(strings.ToLower(m[1]+m[2]+m[3]), -1), isTimed)
	})
	return takesTime && slices.ContainsFunc(b.statements, func(n *pg.Node) bool { return slices.ContainsFunc(n.GetSelectStmt().GetTargetList(), mayBeText) })
}

var (
	declaration     = regexp.MustCompile(`(?i)(\w+)"?\s+(?:constant\s+)?(?:date|time(?:stamp)?(?:tz)?)\b`)
	assignedTargets = regexp.MustCompile(`(?i)([\w\s."]+):=|(?:;|\b(?:begin|then|else|loop))\s+([\w."]+)\s*=|\binto\s+(?:strict\s+)?([\w."]+(?:\s*,\s*[\w."]+)*)`)
)

// giveTimes are the usual functions that return no text.
var giveTimes = []string{
	"now", "transaction_timestamp", "statement_timestamp", "clock_timestamp", "timezone", "date_trunc", "date_bin", "to_timestamp", "to_date",
	"make_date", "make_time", "make_timestamp", "make_timestamptz", "generate_series",
}

func (c *Cache) mayBeText(value *pg.Node) bool {
	switch n := Unwrap(value).(type) {
	case *pg.ColumnRef:
		_, name := SplitName(n.Fields)
		holds, known := c.columnNames()[name]
		return holds.text || !known
	case *pg.TypeCast:
		_, name := SplitName(n.GetTypeName().GetNames())
		return !IsTimeType(name)
	case *pg.FuncCall:
		_, name := SplitName(n.Funcname)
		if name == "min" || name == "max" {
			return slices.ContainsFunc(n.Args, c.mayBeText)
		}
		return !IsTimeType(name) && !slices.Contains(giveTimes, name)
	case *pg.A_Expr:
		_, name := SplitName(n.Name)
		return !slices.Contains([]string{"+", "-", "*", "/", "=", "<>", "<", ">", "<=", ">="}, name) || n.Kind == pg.A_Expr_Kind_AEXPR_NULLIF
	case *pg.CoalesceExpr:
		return slices.ContainsFunc(n.Args, c.mayBeText)
	case *pg.MinMaxExpr:
		return slices.ContainsFunc(n.Args, c.mayBeText)
	case *pg.SubLink, *pg.CaseExpr, *pg.A_Indirection, *pg.CollateClause, *pg.JsonFuncExpr:
		return true
	}
	return false
}

// holdings are what the columns of one name hold.
type holdings struct{ text, time bool }

func columnNames(c *catalog.Catalog) map[string]holdings {
	names := map[string]holdings{}
	for _, r := range c.Relations {
		for _, column := range r.Columns {
			h := names[column.Name]
			names[column.Name] = holdings{h.text || column.Category == "S", h.time || column.Category == "D"}
		}
	}
	return names
}
