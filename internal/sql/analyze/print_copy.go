package analyze

import (
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
)

// takeCopyOptions removes those of a COPY that has nothing behind them, and returns their text. The printer would respell them.
func takeCopyOptions(stmt *pg.CopyStmt) string {
	if stmt.GetOptions() == nil || stmt.WhereClause != nil {
		return ""
	}
	var options []string
	for _, option := range stmt.Options {
		options = append(options, pgx.Identifier{option.GetDefElem().GetDefname()}.Sanitize()+" "+optionValue(option.GetDefElem().GetArg()))
	}
	stmt.Options = nil
	return " WITH (" + strings.Join(options, ", ") + ")"
}

func optionValue(value *pg.Node) string {
	switch n := value.GetNode().(type) {
	case *pg.Node_String_:
		return "'" + strings.ReplaceAll(n.String_.Sval, "'", "''") + "'"
	case *pg.Node_Boolean:
		return "'" + strconv.FormatBool(n.Boolean.Boolval) + "'"
	case *pg.Node_Integer:
		return strconv.Itoa(int(n.Integer.Ival))
	case *pg.Node_Float:
		return n.Float.Fval
	case *pg.Node_AStar:
		return "*"
	case *pg.Node_List:
		var items []string
		for _, item := range n.List.Items {
			items = append(items, optionValue(item))
		}
		return "(" + strings.Join(items, ", ") + ")"
	}
	return ""
}
