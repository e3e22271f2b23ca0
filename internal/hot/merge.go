package hot

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Starting a statement costs PostgreSQL more than inserting a row does, so a batch sends like inserts as one.

// merge turns steps into calls. The updates come first, and each part's inserts keep their order. A part's updates are
// of different rows, and neither they nor its inserts read what another of its statements writes.
func merge(steps []*Step) (calls []call) {
	type place struct {
		rank int    // rises whenever a part goes on to another kind of insert
		sql  string // that inserts many of this kind; empty if it must run alone
	}
	type ranked struct {
		*Step
		place
	}
	var inserts []ranked
	last := map[*waiter]place{}
	for i, s := range steps {
		if s.Row != "" {
			calls = append(calls, call{query: &s.Query, steps: steps[i : i+1]})
			continue
		}
		now := place{rank: last[s.owner].rank}
		if s.Recipe != "" && s.SetTime == nil && !s.owner.apart {
			now.sql = readRecipe(s.Recipe).Insert
		}
		if now.sql == "" || now != last[s.owner] {
			now.rank++
		}
		inserts, last[s.owner] = append(inserts, ranked{s, now}), now
	}
	slices.SortStableFunc(inserts, func(a, b ranked) int { return cmp.Or(a.rank-b.rank, cmp.Compare(a.sql, b.sql)) })
	for len(inserts) > 0 {
		var many columns
		for _, s := range inserts {
			if s.sql == "" || s.place != inserts[0].place || !many.add(s.Step) {
				break
			}
		}
		c := call{query: &inserts[0].Query, steps: []*Step{inserts[0].Step}}
		if len(many.steps) > 0 {
			c = call{query: many.query(inserts[0].sql), steps: many.steps, kind: merged}
		}
		calls, inserts = append(calls, c), inserts[len(c.steps):]
	}
	return calls
}

// columns gathers the arrays that a recipe's Insert takes.
type columns struct {
	steps  []*Step
	arrays []array
}

// add takes a step's rows, unless their values come in other formats than those so far.
func (c *columns) add(s *Step) bool {
	rows := readRecipe(s.Recipe).Rows
	for i := len(c.arrays); i < len(rows[0]); i++ {
		c.arrays = append(c.arrays, s.arrayFor(rows[0][i]))
	}
	for _, params := range rows {
		if !slices.EqualFunc(params, c.arrays, func(param int, a array) bool { return s.ParamFormat(param) == a.format }) {
			return false
		}
	}
	for _, params := range rows {
		for i, param := range params {
			c.arrays[i].add(s.Params[param])
		}
	}
	c.steps = append(c.steps, s)
	return true
}

func (c *columns) query(sql string) *wire.Query {
	q := &wire.Query{SQL: sql}
	for _, a := range c.arrays {
		a.appendTo(q)
	}
	return q
}

// writeInsertRecipe sets Recipe, if nothing could tell that the insert's rows went in with other transactions', and
// they differ only in their parameters.
func (t *Template) writeInsertRecipe(types []string) error {
	root := t.Table.Root
	if t.Returns || hasInsertTriggers(root) || slices.Contains(types, "") ||
		slices.ContainsFunc(root.ForeignKeys, func(key *catalog.ForeignKey) bool { return key.Parent.Root == root }) {
		return nil
	}
	c, r := &cook{Template: t, types: types}, &recipe{}
	for _, row := range t.insert.GetSelectStmt().GetSelectStmt().GetValuesLists() {
		sql, params := c.insertOf(row.GetList().GetItems())
		if len(params) == 0 || r.Insert != "" && sql != r.Insert {
			return c.err
		}
		r.Insert, r.Rows = sql, append(r.Rows, params)
	}
	text, _ := json.Marshal(r) //nolint:errchkjson // nothing in it can fail
	t.Recipe = string(text)
	return c.err
}

// insertOf returns an insert of any number of rows like this one, and the row's parameters in the order of its arrays.
func (c *cook) insertOf(row []*pg.Node) (sql string, params []int) {
	var columns, values, arrays []string
	c.params = 0
	for i, value := range row {
		if value.GetSetToDefault() != nil {
			continue
		}
		value = proto.CloneOf(value)
		analyze.Replace(value, func(n *pg.Node) *pg.Node {
			if n.GetParamRef() == nil {
				return nil
			}
			params = append(params, int(n.GetParamRef().GetNumber())-1)
			arrays = append(arrays, c.unnest(params[len(params)-1:])...)
			return c.parse(fmt.Sprintf("cleave_row.cleave_p%d", len(params)-1))
		})
		column := c.Table.Columns[i]
		if named := c.insert.GetCols(); len(named) > 0 {
			if column = c.Table.Column(named[i].GetResTarget().GetName()); len(named[i].GetResTarget().GetIndirection()) > 0 {
				return "", nil
			}
		}
		columns, values = append(columns, column.Quoted), append(values, c.print(value))
	}
	positions := make([]int, len(params))
	for i := range positions {
		positions[i] = i
	}
	overriding := map[pg.OverridingKind]string{
		pg.OverridingKind_OVERRIDING_SYSTEM_VALUE: "OVERRIDING SYSTEM VALUE", pg.OverridingKind_OVERRIDING_USER_VALUE: "OVERRIDING USER VALUE",
	}[c.insert.GetOverride()]
	return fmt.Sprintf("INSERT INTO %s (%s) %s SELECT %s FROM ROWS FROM (%s) cleave_row (%s)", c.Table.Qualified, strings.Join(columns, ", "),
		overriding, strings.Join(values, ", "), strings.Join(arrays, ", "), strings.Join(names(positions), ", ")), params
}
