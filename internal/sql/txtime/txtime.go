// Package txtime rewrites a statement to take its transaction's time as a parameter, since each store that a
// transaction uses would otherwise have a now() of its own.
package txtime

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Parameter returns the time as parameter n, for Rewrite.
func Parameter(n int) string { return fmt.Sprintf("$%d", n) }

// Constant returns the time as a constant, for Rewrite.
func Constant(t time.Time) string {
	return t.UTC().Format("'2006-01-02 15:04:05.999999Z'::timestamptz")
}

// Rewrite returns the statement with the expression now in place of now() and its like, or "" if there are none.
func Rewrite(sql, now string, analyzer *analyze.Cache) (string, error) {
	tree, err := analyze.Statement{SQL: sql}.Tree()
	if err != nil {
		return "", err
	}
	return printReplaced(tree, now, analyzer)
}

// Timed is a statement that takes the time as a value.
type Timed struct {
	SQL      string            // empty if it needs no change
	Table    *catalog.Relation // whose defaults have been written into it, if any
	Defaults []string          // their OIDs, in the store that they were read from
}

// RewriteWithDefaults is Rewrite for the defaults that the statement inserts as well.
func RewriteWithDefaults(ctx context.Context, sql, now string, path []string, analyzer *analyze.Cache, db catalog.Querier) (t Timed, _ error) {
	tree, err := analyze.Statement{SQL: sql}.Tree()
	if err != nil {
		return t, err
	}
	if insert := tree.GetInsertStmt(); analyze.TakesDefaults(insert) {
		table := analyzer.Catalog().Lookup(path, insert.GetRelation().GetSchemaname(), insert.GetRelation().GetRelname())
		if table != nil && table.HasRows() {
			timed, oids, err := timedDefaults(ctx, table, db)
			if err != nil {
				return t, err
			}
			for _, name := range spellOutDefaults(insert, table, timed) {
				t.Table, t.Defaults = table, append(t.Defaults, oids[name])
			}
		}
	}
	t.SQL, err = printReplaced(tree, now, analyzer)
	return t, err
}

func printReplaced(tree *pg.Node, now string, analyzer *analyze.Cache) (string, error) {
	texts, err := spellTexts(tree, now, analyzer)
	if err != nil {
		return "", err
	}
	words, err := replaceWords(tree, now)
	if err != nil || !replace(tree, now) && !words && !texts {
		return "", err
	}
	return analyze.Print(tree)
}

// fromNow turns the time into what each word means.
var fromNow = map[string]string{"now": "", "today": "::date", "tomorrow": "::date + 1", "yesterday": "::date - 1"}

// replaceWords puts the time into casts such as 'now'::timestamp, and reports whether there were any.
func replaceWords(tree *pg.Node, now string) (changed bool, err error) {
	for _, cast := range analyze.Find[*pg.TypeCast](tree) {
		if word := analyze.TimeWord(cast); word != "" {
			if cast.Arg, err = analyze.ParseExpression(now + "::timestamptz" + fromNow[word]); err != nil {
				return false, err
			}
			changed = true
		}
	}
	return changed, nil
}

// Share changes DDL as cleave.share_time would change what it defines, and reports whether it has a keyword.
func Share(tree *pg.Node) bool {
	return analyze.ReplaceCalls(tree, func(n *pg.Node) (name, sql string) {
		switch r, ok := readingOf(n); {
		case !ok || n.GetFuncCall() != nil:
			return "", ""
		case r.precision >= 0:
			return r.name, fmt.Sprintf("cleave.%s(%d)", r.name, r.precision)
		default:
			return r.name, "cleave." + r.name + "()"
		}
	})
}

// reading is one way to ask for the transaction's time.
type reading struct {
	name      string // of its result column
	as        string // its type
	precision int32  // or -1
}

func readingOf(n *pg.Node) (reading, bool) {
	if call := n.GetFuncCall(); call != nil {
		schema, name := analyze.SplitName(call.GetFuncname())
		ok := (name == "now" || name == "transaction_timestamp") && (schema == "" || schema == "pg_catalog") && len(call.GetArgs()) == 0
		return reading{name, "timestamptz", -1}, ok
	}
	f := n.GetSqlvalueFunction()
	switch f.GetOp() { //nolint:exhaustive // the others tell of the user and the database
	case pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP, pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP_N:
		return reading{"current_timestamp", "timestamptz", f.GetTypmod()}, true
	case pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP, pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N:
		return reading{"localtimestamp", "timestamp", f.GetTypmod()}, true
	case pg.SQLValueFunctionOp_SVFOP_CURRENT_TIME, pg.SQLValueFunctionOp_SVFOP_CURRENT_TIME_N:
		return reading{"current_time", "timetz", f.GetTypmod()}, true
	case pg.SQLValueFunctionOp_SVFOP_LOCALTIME, pg.SQLValueFunctionOp_SVFOP_LOCALTIME_N:
		return reading{"localtime", "time", f.GetTypmod()}, true
	case pg.SQLValueFunctionOp_SVFOP_CURRENT_DATE:
		return reading{"current_date", "date", -1}, true
	}
	return reading{}, false
}

// replace reports whether it changed anything.
func replace(tree *pg.Node, now string) bool {
	return analyze.ReplaceCalls(tree, func(n *pg.Node) (name, sql string) {
		r, ok := readingOf(n)
		if !ok {
			return "", ""
		}
		if r.precision >= 0 {
			r.as += fmt.Sprintf("(%d)", r.precision)
		}
		return r.name, now + "::" + r.as
	})
}

// spellOutDefaults writes the defaults that depend on the time into an INSERT, and returns the columns of those that it uses.
func spellOutDefaults(insert *pg.InsertStmt, table *catalog.Relation, timed map[string]*pg.Node) (used []string) {
	source := insert.GetSelectStmt().GetSelectStmt()
	rows := source.GetValuesLists()
	if len(timed) == 0 {
		return nil
	}
	if source == nil { // DEFAULT VALUES
		rows = []*pg.Node{pg.MakeListNode(nil)}
		insert.SelectStmt = &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
			ValuesLists: rows, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
		}}}
	}
	if len(insert.GetCols()) == 0 {
		for _, c := range table.Columns[:min(len(rows[0].GetList().GetItems()), len(table.Columns))] {
			insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(c.Name, 0))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(timed)) {
		at := slices.IndexFunc(insert.GetCols(), func(c *pg.Node) bool { return c.GetResTarget().GetName() == name })
		if at < 0 {
			used = append(used, name)
			insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(name, 0))
			if len(rows) == 0 {
				// Without a name of its own it could take over one in ORDER BY.
				source.TargetList = append(source.TargetList, pg.MakeResTargetNodeWithNameAndVal("cleave_default", proto.CloneOf(timed[name]), 0))
			}
		}
		for _, row := range rows {
			if list := row.GetList(); at < 0 {
				list.Items = append(list.Items, proto.CloneOf(timed[name]))
			} else if at < len(list.GetItems()) && list.GetItems()[at].GetSetToDefault() != nil {
				list.Items[at], used = proto.CloneOf(timed[name]), append(used, name)
			}
		}
	}
	return slices.Compact(used)
}

// timedDefaults returns them and their OIDs, by column.
func timedDefaults(ctx context.Context, table *catalog.Relation, db catalog.Querier) (timed map[string]*pg.Node, oids map[string]string, _ error) {
	var texts map[string]string
	var monetary string
	err := db.QueryRow(ctx, `SELECT json_object_agg(attname, cleave.unshared(pg_get_expr(adbin, adrelid))), json_object_agg(attname, d.oid::text),
		current_setting('lc_monetary') FROM cleave.print_exactly(), pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
		WHERE adrelid = $1::text::regclass AND attgenerated = ''`, table.Qualified).Scan(&texts, &oids, &monetary)
	if err != nil {
		return nil, nil, fmt.Errorf("read the defaults of %s: %w", table, err)
	}
	timed = map[string]*pg.Node{}
	for name, text := range texts {
		if c := table.Column(name); c == nil || !analyze.IsSpelled(c) {
			continue
		}
		expression, err := analyze.ParseExpression(text)
		if err != nil {
			return nil, nil, err
		}
		if replace(proto.CloneOf(expression), Parameter(1)) {
			timed[name] = expression
			steadyConstants(expression, monetary)
		}
	}
	return timed, oids, nil
}

// steadyConstants has those constants read as they were printed that a session's lc_monetary or array_nulls would change.
func steadyConstants(expression *pg.Node, monetary string) {
	analyze.Replace(expression, func(n *pg.Node) *pg.Node {
		cast := n.GetTypeCast()
		constant := cast.GetArg().GetAConst().GetSval()
		if constant == nil {
			return nil
		}
		_, name := analyze.SplitName(cast.GetTypeName().GetNames())
		if name != "money" && (cast.GetTypeName().GetArrayBounds() == nil || !strings.Contains(constant.GetSval(), "NULL")) {
			return nil
		}
		null := &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}}
		return pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("cleave"), pg.MakeStrNode("read_constant")}, []*pg.Node{
			cast.GetArg(), pg.MakeAConstStrNode(monetary, 0), {Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: null, TypeName: cast.GetTypeName()}}},
		}, 0)
	})
}
