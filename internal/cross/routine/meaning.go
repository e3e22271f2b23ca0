package routine

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A call's text has parameters in place of variables, and its description has base types in place of domains. This file asks PostgreSQL
// for what those hide: whether a name is ambiguous, and which types a record's fields have.

// trial returns code that has PL/pgSQL resolve a statement's names, and raise what it would. It does not get as far as a plan, since a name
// that means nothing comes last.
func (w *writer) trial(tree *pg.Node) string {
	tree = proto.CloneOf(tree)
	analyze.Replace(tree, func(n *pg.Node) *pg.Node {
		if table := n.GetRangeVar(); table != nil {
			return w.transitionTable(table, func(string) *pg.Node {
				rows, _ := analyze.ParseExpression("NULL::" + w.trigger.Table.Qualified + "[]")
				return rows
			})
		}
		return nil
	})
	nothing := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode("cleave_nothing")}, 0)
	if merge := tree.GetMergeStmt(); merge != nil { // which PostgreSQL 15 and 16 do not take in a WITH
		endWith(merge.MergeWhenClauses[len(merge.MergeWhenClauses)-1].GetMergeWhenClause(), nothing)
	} else {
		tree = after(tree, pg.MakeResTargetNodeWithVal(nothing, 0))
	}
	code := "BEGIN " + w.print(tree) + "; EXCEPTION WHEN undefined_column THEN NULL; "
	resolves := resolvesConflicts
	if w.function.Language == "sql" { // where a column goes ahead of a parameter
		resolves = "true"
	}
	code += "WHEN ambiguous_column THEN IF " + resolves + " THEN " + event(refuseEvent, 0, "SQLERRM") + " RETURN; END IF; " + event(trialEvent, 0) + " RAISE; "
	return code + "WHEN OTHERS THEN " + event(trialEvent, 0) + " RAISE; END;"
}

// resolvesConflicts says that PostgreSQL would choose between a variable and a column of one name. A copy never does.
const resolvesConflicts = "pg_catalog.current_setting('plpgsql.variable_conflict') <> 'error'"

// mayConflict says whether a statement that stays in the copy, and so has no trial, has both columns and variables.
func (w *writer) mayConflict(tree *pg.Node) bool {
	hasColumns := slices.ContainsFunc(analyze.Find[*pg.SelectStmt](tree), func(query *pg.SelectStmt) bool { return query.FromClause != nil })
	return hasColumns && slices.ContainsFunc(analyze.Find[*pg.ColumnRef](tree), func(ref *pg.ColumnRef) bool {
		_, known := w.scope[ref.Fields[0].GetString_().GetSval()]
		return known
	})
}

// isMisread says whether a call has failed as it was parsed, although its trial has passed. Only its parameters can have caused that.
// A trial passes over a missing column, and does not get as far as the rights to tables.
func isMisread(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.Position != 0 && e.Where == "" && strings.HasPrefix(e.Code, "42") && !slices.Contains([]string{"42703", sqlstate.InsufficientPrivilege}, e.Code)
}

// endWith adds an expression to the part of a MERGE's clause that is read last.
func endWith(when *pg.MergeWhenClause, value *pg.Node) {
	switch {
	case when.CommandType == pg.CmdType_CMD_UPDATE:
		when.TargetList = append(when.TargetList, pg.MakeResTargetNodeWithNameAndVal("cleave_nothing", value, 0))
	case when.CommandType == pg.CmdType_CMD_INSERT:
		when.Values = append(when.Values, value)
	case when.Condition == nil:
		when.Condition = value
	default:
		when.Condition = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, []*pg.Node{when.Condition, value}, 0)
	}
}

// after returns a query that has a statement as the last of its WITH queries, cleave_call. The statement's own come first, since those that
// write must be at the top.
func after(tree *pg.Node, targets ...*pg.Node) *pg.Node {
	tree, with := proto.CloneOf(tree), &pg.WithClause{}
	node := tree.ProtoReflect()
	statement := node.Get(node.WhichOneof(node.Descriptor().Oneofs().Get(0))).Message()
	if field := statement.Descriptor().Fields().ByName("with_clause"); statement.Has(field) {
		with, _ = statement.Get(field).Message().Interface().(*pg.WithClause)
		statement.Clear(field)
	}
	with.Ctes = append(with.Ctes, &pg.Node{Node: &pg.Node_CommonTableExpr{CommonTableExpr: &pg.CommonTableExpr{
		Ctename: "cleave_call", Ctequery: tree, Ctematerialized: pg.CTEMaterialize_CTEMaterializeDefault,
	}}})
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		WithClause: with, TargetList: targets, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}}}
}

func columnsOf(d Describer, fields []pgproto3.FieldDescription) ([]column, error) {
	columns := []column{}
	for _, field := range fields {
		name, err := d.TypeName(field.DataTypeOID, field.TypeModifier)
		if err != nil {
			return nil, err
		}
		columns = append(columns, column{name: string(field.Name), sqlType: name, oid: field.DataTypeOID, modifier: field.TypeModifier})
	}
	return columns, nil
}

// resultsOf returns the columns that a copy takes from a call, or refuses them. Sample returns an expression of a parameter's type.
func (c *Copy) resultsOf(d Describer, of *call, fields []pgproto3.FieldDescription, sample func(n int) string) ([]column, error) {
	columns, err := columnsOf(d, fields)
	if err == nil && of.described != "" && len(columns) > 0 {
		err = c.withDomains(d, replaceParameters(of.described, func(n int) string { return "(" + sample(n) + ")" }), columns)
	}
	for i := 0; err == nil && i < len(columns); i++ {
		if why := unfit(c.catalog, columns[i].sqlType); why != nil {
			err = c.refusal("it %v, in the result of: %s", why, analyze.Abridge(of.sql, 80))
		}
	}
	return columns, err
}

// withDomains gives the columns of a call that fills a record their domains. An array of a domain is described as what it is.
func (c *Copy) withDomains(d Describer, described string, columns []column) error {
	var arrays, names []string
	for i, column := range columns {
		name := "c" + strconv.Itoa(i)
		if names = append(names, name); column.oid == voidOID {
			name = "0"
		}
		arrays = append(arrays, "ARRAY["+name+"]")
	}
	sql := fmt.Sprintf("%s %s FROM cleave_call c (%s)", described, strings.Join(arrays, ", "), strings.Join(names, ", "))
	fields, err := d.Describe(sql)
	if err != nil {
		return err
	}
	for i, field := range fields {
		array, err := d.TypeName(field.DataTypeOID, -1)
		if err != nil {
			return err
		}
		quirks, name := quirksOf(c.catalog, array), catalog.SplitName(strings.TrimSuffix(array, "[]"))
		if field.DataTypeOID == columns[i].oid || quirks&catalog.IsDomain == 0 {
			continue
		}
		if _, checked := c.catalog.CheckClock(name[len(name)-1]); checked || quirks&(catalog.Unvalidated|catalog.Collated) != 0 {
			return c.refusal("it cannot keep a value of type %s in a record", array)
		}
		columns[i].sqlType, columns[i].domain = strings.TrimSuffix(array, "[]"), true
	}
	return nil
}

const voidOID = 2278
