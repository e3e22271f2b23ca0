package routine

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Most triggers that span stores only insert what they are given. Their copies would decide nothing, and need not run.
// One has first run for the same role, so its names and rights are known to be good. No handler is in reach, should a value fail all the same.

// isStraight says whether a trigger's function is one block of such inserts, followed by its RETURN.
func (w *writer) isStraight() bool {
	ending := w.joined(max(len(w.tokens)-5, 0), 5)
	returns := slices.ContainsFunc([]string{"null", "new", "old"}, func(value string) bool {
		return strings.HasSuffix(strings.TrimSuffix(ending, ";"), "return"+value+";end")
	})
	decides := func(c *call) bool {
		return c.use != countRows || !strings.HasPrefix(c.sql, "INSERT ") || slices.ContainsFunc(c.variables, func(v string) bool {
			return v != oldRows && v != newRows && w.inputOf(v) < 0
		})
	}
	return w.trigger.Table != nil && !w.trigger.Before && w.tokens[0].Text == "begin" && !w.blocks[0].protected && w.written == len(w.calls)+2 && returns && !slices.ContainsFunc(w.calls, decides)
}

// inputOf returns the place of the input that a variable is, or is a field of.
func (c *Copy) inputOf(v string) int {
	return slices.IndexFunc(c.inputs, func(input column) bool { return v == quote(input.name) || strings.HasPrefix(v, quote(input.name)+".") })
}

// maxListed bounds the rows of a transition table that become a list of values, which can be deferred.
const maxListed = 8

// runStraight takes the place of finish.
func (r *run) runStraight() error {
	for _, c := range r.calls {
		values := make([]value, len(c.variables))
		for i, v := range c.variables {
			values[i] = r.straightValue(v)
		}
		sql := c.sql
		if l := c.listed; l != nil {
			if rows := split(values[l.table].text); 0 < len(rows) && len(rows) <= maxListed {
				sql, values = l.of(r.trigger.Table, rows, values)
			}
		}
		if _, err := r.session.Call(r.bound(sql, values)); err != nil {
			return r.within(err)
		}
	}
	return nil
}

// straightValue returns an input, a field of one, or a transition table.
func (r *run) straightValue(v string) value {
	table, at := r.trigger.Table, r.inputOf(v)
	if at < 0 {
		return value{sqlType: table.Qualified + "[]", text: r.transitions[v]}
	}
	whole := value{sqlType: r.inputs[at].sqlType, text: r.values[at], field: v[len(quote(r.inputs[at].name)):]}
	i := slices.IndexFunc(table.Columns, func(c *catalog.Column) bool { return "."+quote(c.Name) == whole.field })
	if fields := split(whole.text); whole.sqlType == table.Qualified && i >= 0 && len(fields) == len(table.Columns) {
		return value{sqlType: table.Columns[i].Type, text: fields[i]}
	}
	return whole
}

// split returns the fields of a row or the items of an array of rows, as PostgreSQL has printed it. A null is nil.
func split(text []byte) (items [][]byte) {
	if len(text) < 2 || string(text) == "{}" {
		return nil
	}
	var item []byte
	quoted := false
	for i := 1; i < len(text)-1; i++ {
		switch b := text[i]; {
		case b == '\\' || b == '"' && quoted && text[i+1] == '"':
			i++
			item = append(item, text[i])
		case b == '"':
			quoted, item = !quoted, append([]byte{}, item...)
		case b == ',' && !quoted:
			items, item = append(items, item), nil
		default:
			item = append(item, b)
		}
	}
	return append(items, item)
}

// listed is an INSERT ... SELECT from a transition table alone, as a list of values.
type listed struct {
	head, row, tail string // the row has parameters beyond the call's: one for the table's row, and one for each column
	table           int    // among the call's variables
}

// list returns nil for any other statement. The tree has its parameters.
func (w *writer) list(c *call, tree *pg.Node) *listed {
	tree = proto.CloneOf(tree)
	query := tree.GetInsertStmt().GetSelectStmt().GetSelectStmt()
	at := slices.IndexFunc(c.variables, func(v string) bool { return v == oldRows || v == newRows })
	if at < 0 || len(query.GetFromClause()) != 1 || len(analyze.Find[*pg.SelectStmt](tree)) != 2 ||
		!proto.Equal(query, &pg.SelectStmt{TargetList: query.TargetList, FromClause: query.FromClause, Op: query.Op, LimitOption: query.LimitOption}) {
		return nil
	}
	alias := query.FromClause[0].GetRangeSubselect().GetAlias()
	plain := alias != nil && alias.Colnames == nil && len(query.TargetList) > 0
	row := &pg.RowExpr{RowFormat: pg.CoercionForm_COERCE_IMPLICIT_CAST}
	for _, target := range query.TargetList {
		row.Args = append(row.Args, target.GetResTarget().Val)
	}
	for _, call := range analyze.Find[*pg.FuncCall](row) {
		plain = plain && !slices.ContainsFunc(overloads(w.catalog, call, w.path), func(f *catalog.Function) bool { return f.Aggregate || f.ReturnsSet })
	}
	analyze.Replace(row, func(n *pg.Node) *pg.Node {
		fields := n.GetColumnRef().GetFields()
		if fields == nil {
			return nil
		}
		qualifier, name := analyze.SplitName(fields)
		i := slices.IndexFunc(w.trigger.Table.Columns, func(c *catalog.Column) bool { return c.Name == name })
		plain = plain && len(fields) <= 2 && (qualifier == alias.Aliasname && i >= 0 || qualifier == "" && (i >= 0 || name == alias.Aliasname))
		return pg.MakeParamRefNode(int32(len(c.variables)+i+2), 0) //nolint:gosec // it is small
	})
	if !plain || slices.ContainsFunc(analyze.Find[*pg.FuncCall](row), func(call *pg.FuncCall) bool {
		return call.Funcname[len(call.Funcname)-1].GetString_().GetSval() == "pg_typeof"
	}) {
		return nil
	}
	var items []string
	for _, item := range row.Args {
		text, err := analyze.PrintExpression(item)
		if items = append(items, text); err != nil {
			return nil
		}
	}
	query.TargetList, query.FromClause = nil, nil
	query.ValuesLists = []*pg.Node{pg.MakeListNode([]*pg.Node{pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode("cleave_row")}, 0)})}
	head, tail, _ := strings.Cut(w.print(tree), "(cleave_row)")
	return &listed{head, "(" + strings.Join(items, ", ") + ")", tail, at}
}

// of returns the statement for some rows, and adds their values to the call's.
func (l *listed) of(table *catalog.Relation, rows [][]byte, values []value) (string, []value) {
	own, lists := len(values), make([]string, len(rows))
	for i, row := range rows {
		before := len(values) - own
		values = append(values, value{sqlType: table.Qualified, text: row})
		fields := append(split(row), make([][]byte, len(table.Columns))...)
		for j, c := range table.Columns {
			values = append(values, value{sqlType: c.Type, text: fields[j]})
		}
		lists[i] = replaceParameters(l.row, func(n int) string {
			if n > own {
				n += before
			}
			return "$" + strconv.Itoa(n)
		})
	}
	return l.head + strings.Join(lists, ", ") + l.tail, values
}
