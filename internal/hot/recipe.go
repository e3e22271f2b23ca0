package hot

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// recipe has the statements by which a batch handles many executions of one statement at once. Their parameters are arrays.
type recipe struct {
	// Insert takes arrays with an item for each row. For each of the client's rows, Rows has the parameter that goes
	// into each array. The rest is for an update.
	Insert string
	Rows   [][]int

	Key []int // the update's parameters that pick its row

	// These take each of Key, with an item for each row. Await waits for them. Lock takes those that are free, and
	// returns the positions of the others.
	Await, Lock string

	// Sum, unless it is empty, updates each row once, by the sum of its steps, if every step would have matched and
	// passed the checks. With an item for each row it takes each of Last, each counter's total, and the first and last of
	// the row's steps. With an item for each step it takes each of Varying, and what has been added to each counter before.
	Sum     string
	Last    []int // parameters of which only the row's last step matters: Key, and times
	Varying []int // whole numbers
	Deltas  []delta
}

// delta is what an update adds to one counter: Factor times a parameter, or just Factor if Param is negative.
type delta struct {
	Param  int
	Factor int64
}

var recipes = newMemo[string, *recipe]()

func readRecipe(encoded string) *recipe {
	r, known := recipes.Get(encoded)
	if !known {
		r = &recipe{}
		_ = json.Unmarshal([]byte(encoded), r) // the store refuses an empty one's statements
		recipes.Add(encoded, r)
	}
	return r
}

// cook writes a recipe's statements. It keeps the first error.
type cook struct {
	*Template
	types  []string // of the update's parameters
	params int      // of the statement being written, so far
	err    error
}

// writeRecipe sets Recipe. Passes says, of the row as it was, whether the update leaves it within its checks.
func (t *Template) writeRecipe(types []string, passes *pg.Node) error {
	c := &cook{Template: t, types: types}
	r := &recipe{Key: slices.Compact(slices.Sorted(slices.Values(t.Key)))}
	rows := fmt.Sprintf("ROWS FROM (%s) WITH ORDINALITY cleave_row (%s, cleave_at)", strings.Join(c.unnest(r.Key), ", "), strings.Join(names(r.Key), ", "))
	find := fmt.Sprintf("SELECT FROM %s WHERE %s", c.table(), c.print(c.keyTerms...))
	r.Await = fmt.Sprintf("SELECT EXISTS (%s FOR NO KEY UPDATE) FROM %s", find, rows)
	r.Lock = fmt.Sprintf(`SELECT cleave_at, cleave.spoil_batch() FROM %s
		WHERE CASE WHEN EXISTS (%[2]s FOR NO KEY UPDATE SKIP LOCKED) THEN false ELSE EXISTS (%[2]s OFFSET 0) END`, rows, find)
	if holds := and(t.update.GetWhereClause(), passes); c.adds(r, holds) {
		r.Sum = c.sum(r, holds)
	}
	text, _ := json.Marshal(r) //nolint:errchkjson // nothing in it can fail
	t.Recipe = string(text)
	return c.err
}

// adds says whether nothing but the counters and the time could tell one update of a row from several. It fills in r.
func (c *cook) adds(r *recipe, holds *pg.Node) bool {
	table := c.Table.Root
	if c.Returns || len(table.Children) > 0 || len(table.Triggers) > 0 ||
		slices.ContainsFunc(table.Columns, func(column *catalog.Column) bool { return column.Generated }) ||
		slices.ContainsFunc(table.UniqueKeys, func(key *catalog.UniqueKey) bool { return !key.Plain }) {
		return false
	}
	r.Last = slices.Clone(r.Key)
	for _, item := range c.update.GetTargetList() {
		column, value := table.Column(item.GetResTarget().GetName()), item.GetResTarget().GetVal()
		if d, ok := c.delta(column, value); ok {
			r.Deltas = append(r.Deltas, d)
		} else if !c.stamps(column, value) || !proto.Equal(substitute(holds, map[string]*pg.Node{column.Name: value}), holds) {
			return false
		} else if param, ok := parameter(value); ok && !slices.Contains(r.Last, param) {
			r.Last = append(r.Last, param)
		}
	}
	analyze.Walk(holds, func(m proto.Message) bool {
		if ref, ok := m.(*pg.ParamRef); ok && !slices.Contains(slices.Concat(r.Varying, c.Key), int(ref.GetNumber())-1) {
			r.Varying = append(r.Varying, int(ref.GetNumber())-1)
		}
		return true
	})
	return len(r.Deltas) == len(c.counters) && !slices.ContainsFunc(r.Varying, func(param int) bool { return !c.isWhole(param) })
}

func (c *cook) isWhole(param int) bool { return slices.Contains(integerTypes, c.ParamOIDs[param]) }

func (c *cook) delta(column *catalog.Column, value *pg.Node) (d delta, ok bool) {
	counter, amount, ok := operands(value, "+", "-")
	_, _, adding := operands(value, "+")
	if adding && !isColumn(counter, column.Name) {
		counter, amount = amount, counter
	}
	if !ok || !isColumn(counter, column.Name) || !slices.Contains(integerTypes, column.TypeOID) {
		return d, false
	}
	if d = (delta{Param: int(amount.GetParamRef().GetNumber()) - 1, Factor: -1}); adding {
		d.Factor = 1
	}
	if constant := amount.GetAConst().GetIval(); constant != nil {
		d.Factor *= int64(constant.GetIval())
		return d, true
	}
	return d, d.Param >= 0 && c.isWhole(d.Param)
}

// stamps says whether a column is set to a time that it cannot refuse, unless that is null.
func (c *cook) stamps(column *catalog.Column, value *pg.Node) bool {
	isTime := func(oid uint32) bool { return oid == pgtype.TimestamptzOID || oid == pgtype.TimestampOID }
	param, isParam := parameter(value)
	_, function := analyze.SplitName(value.GetFuncCall().GetFuncname())
	return isTime(column.TypeOID) && (isParam && isTime(c.ParamOIDs[param]) || function == "now" || value.GetSqlvalueFunction() != nil)
}

func (c *cook) sum(r *recipe, holds *pg.Node) string {
	c.params = 0
	rows, columns := c.unnest(r.Last), names(r.Last)
	var sets, steps []string
	before := map[string]*pg.Node{}
	for _, item := range c.update.GetTargetList() {
		column := c.Table.Column(item.GetResTarget().GetName())
		value := c.print(item.GetResTarget().GetVal())
		if i := slices.Index(c.counters, column.Name); i >= 0 {
			value = fmt.Sprintf("%s + cleave_t%d", column.Quoted, i)
			before[column.Name] = c.parse(fmt.Sprintf("(%s + cleave_b%d)::%s", column.Quoted, i, column.Type))
			holds = and(holds, c.parse(column.Quoted+" IS NOT NULL"))
			rows, columns = append(rows, c.next("int8", "")), append(columns, "cleave_t"+strconv.Itoa(i))
		}
		sets = append(sets, column.Quoted+" = "+value)
	}
	rows, columns = append(rows, c.next("int4", ""), c.next("int4", "")), append(columns, "cleave_first", "cleave_last")
	const own = "[cleave_first:cleave_last]"
	for _, param := range r.Varying {
		steps = append(steps, fmt.Sprintf("%s::pg_catalog.%s AS cleave_p%d", c.next("int8", own), c.types[param], param))
	}
	for i := range c.counters {
		steps = append(steps, fmt.Sprintf("%s AS cleave_b%d", c.next("int8", own), i))
	}
	return asserted(fmt.Sprintf(`UPDATE %s SET %s FROM ROWS FROM (%s) cleave_row (%s)
		WHERE %s AND NOT EXISTS (SELECT FROM (SELECT %s) cleave_step WHERE (%s) IS NOT TRUE OFFSET 0) AND %s`,
		c.table(), strings.Join(sets, ", "), strings.Join(rows, ", "), strings.Join(columns, ", "),
		c.print(c.keyTerms...), strings.Join(steps, ", "), c.print(substitute(holds, before)), c.untriggered()), "pg_catalog.cardinality($1)")
}

// untriggered is false once the table has a trigger of the application's, which may be newer than the recipe.
func (c *cook) untriggered() string {
	return fmt.Sprintf(`NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = '%s'::pg_catalog.regclass
		AND NOT tgisinternal AND tgenabled <> 'D' AND NOT pg_catalog.starts_with(pg_catalog.ltrim(tgname, '~'), 'cleave_'))`,
		strings.ReplaceAll(c.Table.Qualified, "'", "''"))
}

// next returns the items of the statement's next parameter, or of a slice of it.
func (c *cook) next(itemType, slice string) string {
	c.params++
	return fmt.Sprintf("pg_catalog.unnest(($%d::pg_catalog.%s[])%s)", c.params, itemType, slice)
}

func (c *cook) unnest(params []int) (calls []string) {
	for _, param := range params {
		calls = append(calls, c.next(c.types[param], ""))
	}
	return calls
}

func names(params []int) (all []string) {
	for _, n := range params {
		all = append(all, "cleave_p"+strconv.Itoa(n))
	}
	return all
}

func (c *cook) table() string {
	text, err := printSelect(nil, c.update.GetRelation(), nil)
	c.note(err)
	_, table, _ := strings.Cut(text, "FROM ")
	return table
}

// print joins expressions with AND, and puts a column in place of each parameter.
func (c *cook) print(expressions ...*pg.Node) string {
	texts := make([]string, len(expressions))
	for i, e := range expressions {
		e = proto.CloneOf(e)
		analyze.Replace(e, func(n *pg.Node) *pg.Node {
			if ref := n.GetParamRef(); ref != nil {
				return c.parse(fmt.Sprintf("cleave_p%d", ref.GetNumber()-1))
			}
			return nil
		})
		text, err := analyze.PrintExpression(e)
		c.note(err)
		texts[i] = "(" + text + ")"
	}
	return strings.Join(texts, " AND ")
}

func (c *cook) parse(expression string) *pg.Node {
	n, err := analyze.ParseExpression(expression)
	c.note(err)
	return n
}

func (c *cook) note(err error) {
	if c.err == nil {
		c.err = err
	}
}
