package hot

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Outlook is what a probe foresees for an update.
type Outlook int

// The outlooks.
const (
	NoMatch   Outlook = iota // it would update no row
	Violation                // it would break a check constraint
	Scarce                   // it would succeed now, but perhaps not after the updates that are under way
	Plenty
)

// PrepareUpdate makes an update's recipe and its probe. The probe takes the update's parameters and
// then a number of rivals. It returns a row if the update would match, saying whether the new row would pass the
// checks, and whether all would still be well after that many like updates.
func (t *Template) PrepareUpdate(ctx context.Context, db catalog.Querier) error {
	var checks []string
	err := db.QueryRow(ctx, `SELECT array_agg(pg_get_expr(conbin, conrelid)) FROM pg_constraint
		WHERE conrelid = $1::text::regclass AND contype = 'c'`, t.Table.Qualified).Scan(&checks)
	if err != nil {
		return fmt.Errorf("read the constraints of %s: %w", t.Table, err)
	}
	types, err := t.itemTypes(ctx, db)
	if err != nil {
		return err
	}
	t.Block(slices.ContainsFunc(t.Key, func(param int) bool { return types[param] == "" }), "its key is an array")
	sets := map[string]*pg.Node{}
	for _, item := range t.update.GetTargetList() {
		sets[item.GetResTarget().GetName()] = item.GetResTarget().GetVal()
	}
	rivals := pg.MakeParamRefNode(int32(len(t.ParamOIDs)+1), 0)
	afterRivals := map[string]*pg.Node{}
	for _, name := range t.counters {
		now := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name)}, 0)
		afterRivals[name] = operator("+", now, operator("*", operator("-", sets[name], now), rivals))
	}
	passes := &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Boolval{Boolval: &pg.Boolean{Boolval: true}}}}}
	for _, check := range checks {
		holds, err := analyze.ParseExpression("(" + check + ") IS NOT FALSE")
		if err != nil {
			return err
		}
		if changed := substitute(holds, sets); !proto.Equal(changed, holds) {
			passes = and(passes, changed)
		}
	}
	where := t.update.GetWhereClause()
	if err = t.writeRecipe(types, passes); err == nil {
		t.Probe, err = printSelect([]*pg.Node{passes, substitute(and(where, passes), afterRivals)}, t.update.GetRelation(), where)
	}
	return err
}

func printSelect(values []*pg.Node, from *pg.RangeVar, where *pg.Node) (string, error) {
	query := &pg.SelectStmt{
		Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
		FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: from}}}, WhereClause: where,
	}
	for _, value := range values {
		query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(value, 0))
	}
	return analyze.Print(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}})
}

// ProbeQuery returns the probe for one execution of the update.
func (t *Template) ProbeQuery(update *wire.Query, rivals int) wire.Query {
	q := update.Extensible(1)
	q.SQL, q.ResultFormats = t.Probe, nil
	copy(q.ParamOIDs, t.ParamOIDs)
	q.Append(strconv.AppendInt(nil, int64(rivals), 10), pgtype.Int8OID, pgtype.TextFormatCode)
	return q
}

// ReadProbe interprets a probe's result.
func ReadProbe(r wire.Result) Outlook {
	switch {
	case len(r.Rows) == 0:
		return NoMatch
	case string(r.Rows[0][0]) != "t":
		return Violation
	case string(r.Rows[0][1]) != "t":
		return Scarce
	}
	return Plenty
}

func operator(name string, left, right *pg.Node) *pg.Node {
	return pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, []*pg.Node{pg.MakeStrNode(name)}, left, right, 0)
}

func and(left, right *pg.Node) *pg.Node {
	return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, append(conjuncts(left), right), 0)
}

// substitute returns a copy of an expression with other expressions in place of some columns.
func substitute(expression *pg.Node, columns map[string]*pg.Node) *pg.Node {
	changed := proto.CloneOf(expression)
	analyze.Replace(changed, func(n *pg.Node) *pg.Node { return columns[columnName(n)] })
	return changed
}
