package join

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// sums gives the type of sum for each type of argument.
var sums = map[uint32]uint32{
	pgtype.Int2OID: pgtype.Int8OID, pgtype.Int4OID: pgtype.Int8OID, pgtype.Int8OID: pgtype.NumericOID,
	pgtype.NumericOID: pgtype.NumericOID, pgtype.Float8OID: pgtype.Float8OID,
}

var times = []uint32{pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID}

// summarize has a table's own store compute a select that only totals its rows, so that one row is fetched. The scan
// becomes a scan of that row, which is there even if a filter is false.
func (c *compiler) summarize(s *scope, n *pg.SelectStmt, columns []column, f filtering) {
	if len(n.FromClause) != 1 || len(s.items) != 1 || s.items[0].scan == nil || n.HavingClause != nil ||
		len(slices.Concat(n.GroupClause, n.SortClause, n.DistinctClause, n.LockingClause, n.WindowClause)) > 0 {
		return
	}
	source := s.items[0].scan
	if f.beside(source) != nil {
		return
	}
	summary := &catalog.Relation{Kind: catalog.View}
	var calls []*pg.Node
	var results []string
	plain := true // nothing but the totals depends on the rows
	for _, target := range n.TargetList {
		analyze.Walk(target, func(m proto.Message) bool {
			node, _ := m.(*pg.Node)
			sql, oid := c.total(s, source, node.GetFuncCall())
			if oid == 0 {
				plain = plain && node.GetColumnRef() == nil && node.GetSubLink() == nil &&
					(node.GetFuncCall() == nil || !c.isAggregate(node.GetFuncCall()))
				return true
			}
			name := fmt.Sprint("total", len(calls))
			summary.Columns = append(summary.Columns, &catalog.Column{Name: name, Quoted: name, Type: carriers[oid].name, TypeOID: oid})
			calls, results = append(calls, node), append(results, sql+" AS "+name)
			return false
		})
	}
	if !plain || calls == nil || find[*pg.JsonAggConstructor](n.TargetList...) != nil {
		return
	}

	summary.Qualified = "(SELECT " + strings.Join(results, ", ") + source.selection(nil) + ")"
	n.WhereClause = nil
	source.links, source.values, source.top, source.void = nil, nil, nil, false
	source.summarized = source.table
	source.table, source.summary, source.filters, source.only, source.aliases = summary, true, nil, false, nil
	for i, col := range summary.Columns {
		source.used[col], source.aliases = true, append(source.aliases, col.Name)
		if j := slices.IndexFunc(n.TargetList, func(target *pg.Node) bool { return target.GetResTarget().Val == calls[i] }); j >= 0 {
			columns[j].source = &origin{source, col}
		}
		// A subquery gives the result the name that the call would.
		_, function := analyze.SplitName(calls[i].GetFuncCall().Funcname)
		value, err := analyze.ParseExpression(fmt.Sprintf("(SELECT %s.%s AS %s)", quote(source.name), col.Name, function))
		c.fail(err)
		calls[i].Node = value.GetNode()
	}
}

// total returns the SQL and type of a count, sum, minimum or maximum over a scan's column, or 0 for anything else.
func (c *compiler) total(s *scope, source *scan, call *pg.FuncCall) (sql string, oid uint32) {
	if call == nil || call.AggFilter != nil || call.AggOrder != nil || call.Over != nil ||
		slices.ContainsFunc(c.overloads(call), func(f *catalog.Function) bool { return !f.Builtin }) {
		return "", 0
	}
	_, function := analyze.SplitName(call.Funcname)
	if function == "count" && call.AggStar {
		return "count(*)", pgtype.Int8OID
	}
	if len(call.Args) != 1 || call.Args[0].GetColumnRef() == nil {
		return "", 0
	}
	from := s.resolve(call.Args[0].GetColumnRef())
	if from.item == nil || from.item.scan != source {
		return "", 0
	}
	col := from.source.column
	switch {
	case function == "count":
		oid = pgtype.Int8OID
	case function == "sum":
		oid = sums[col.TypeOID]
	case (function == "min" || function == "max") && (sums[col.TypeOID] != 0 || slices.Contains(times, col.TypeOID)):
		oid = col.TypeOID
	}
	if call.AggDistinct {
		return function + "(DISTINCT t." + col.Quoted + ")", oid
	}
	return function + "(t." + col.Quoted + ")", oid
}
