package analyze

import (
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/catalog"
)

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

// giveTimes are the usual functions that return no text.
var giveTimes = []string{
	"now", "transaction_timestamp", "statement_timestamp", "clock_timestamp", "timezone", "date_trunc", "date_bin", "to_timestamp", "to_date",
	"make_date", "make_time", "make_timestamp", "make_timestamptz", "generate_series",
}

func (c *Cache) mayBeText(value *pg.Node) bool {
	switch n := Unwrap(value).(type) {
	case *pg.ColumnRef:
		_, name := SplitName(n.Fields)
		isText, known := c.textColumns()[name]
		return isText || !known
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
		return name != "+" && name != "-"
	case *pg.CoalesceExpr:
		return slices.ContainsFunc(n.Args, c.mayBeText)
	case *pg.MinMaxExpr:
		return slices.ContainsFunc(n.Args, c.mayBeText)
	case *pg.SubLink, *pg.CaseExpr, *pg.A_Indirection, *pg.CollateClause, *pg.JsonFuncExpr:
		return true
	}
	return false
}

// textColumns says, for each name of a column, whether any of that name holds texts.
func textColumns(c *catalog.Catalog) map[string]bool {
	texts := map[string]bool{}
	for _, r := range c.Relations {
		for _, column := range r.Columns {
			texts[column.Name] = texts[column.Name] || column.Category == "S"
		}
	}
	return texts
}
