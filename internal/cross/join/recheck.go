package join

import (
	"context"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// recheck is a statement or subquery that writes or locks the rows of some scans.
//
// Under READ COMMITTED, PostgreSQL takes the rows that qualify in the statement's snapshot, and of those the ones whose
// latest version still does. The final statement sees its live tables later than the cut, so by itself it would also
// take rows that were added or changed since, and judge them by other stores' older rows: it would delete a new order
// as having no invoice. So it gets one more condition: that the row qualified on the cut.
type recheck struct {
	live  []*scan
	from  []*pg.Node
	where **pg.Node
	merge bool
}

// identity returns the columns that tell a row of the cut from a later one.
func (s *scan) identity() []*catalog.Column {
	if s.table.PrimaryKey != nil && !s.anonymous && (s.table.Kind != catalog.Table || s.table.Children == nil) {
		return s.table.PrimaryKey
	}
	return nil
}

func (s *scan) useIdentity() {
	for _, c := range s.identity() {
		s.used[c] = true
	}
	if len(s.used) == 0 && s.table.Columns != nil {
		s.used[s.table.Columns[0]] = true
	}
}

// findAnonymous notes the scans whose system columns the caller may not read, as it has privileges on some columns only.
func (c *compiler) findAnonymous(ctx context.Context, scans ...*scan) error {
	r, pipelines := &runner{Request: c.Request}, map[int]*pipeline{}
	for _, s := range scans {
		if !s.summary && !s.anonymous {
			q := wire.Text(`SELECT pg_catalog.has_table_privilege($1, 'SELECT')`, s.table.Qualified)
			pipelineTo(pipelines, s.store).add(q, func(result wire.Result) error {
				s.anonymous = !isTrue(result)
				return nil
			})
		}
	}
	return r.send(ctx, pipelines)
}

// repeatable says whether a part of a statement can be evaluated twice with one result and no effect.
func (c *compiler) repeatable(trees ...*pg.Node) bool {
	return !c.volatile(trees...) && find[*pg.CurrentOfExpr](trees...) == nil &&
		!contains(func(ref *pg.ColumnRef) bool {
			return slices.Contains(systemColumns, ref.Fields[len(ref.Fields)-1].GetString_().GetSval())
		}, trees...) &&
		!contains(func(n *pg.SelectStmt) bool {
			return n.LockingClause != nil || n.LimitCount != nil || n.LimitOffset != nil
		}, trees...)
}

func (c *compiler) recheck(r recheck, source arraySource) {
	if r.merge {
		check, err := noNewMatches(r.live[0], source)
		c.fail(err)
		*r.where = and(*r.where, check)
		return
	}
	from := r.from
	conditions := slices.DeleteFunc(conjuncts(*r.where), func(n *pg.Node) bool { return !c.repeatable(n) })
	for _, s := range r.live {
		if !c.repeatable(r.from...) {
			from, conditions = []*pg.Node{s.node}, nil
		}
		body, err := analyze.Print(c.onCut(r.live, selectOf(from, and(conditions...)), source))
		if err != nil {
			c.fail(refusal(hintRepeatable, "this statement cannot lock or write %s across stores: %v", s.table, err))
			return
		}
		qualified := strings.TrimPrefix(body, "SELECT")
		guard, err := guard(s, qualified, source)
		if c.fail(err); err == nil && len(s.keys) > 0 {
			*r.where = guarded(*r.where, guard)
		} else if err == nil {
			*r.where = and(*r.where, guard)
		}
		if s.identity() != nil {
			check, err := keysStand(s, qualified, source)
			if c.fail(err); err == nil {
				*r.where = and(*r.where, check)
			}
		}
	}
}

// guarded adds a guard to a condition. The parts that look up rows with a subquery come after the guard, or one of them
// could drop a row whose changed key was never fetched. PostgreSQL itself drops such a row from a join, and it makes
// joins of EXISTS and IN.
func guarded(condition, guard *pg.Node) *pg.Node {
	var before, after []*pg.Node
	for _, part := range conjuncts(condition) {
		test := part
		if not := part.GetBoolExpr(); not.GetBoolop() == pg.BoolExprType_NOT_EXPR {
			test = not.Args[0]
		}
		isJoin := test.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK ||
			part.GetSubLink().GetSubLinkType() == pg.SubLinkType_ANY_SUBLINK
		if isJoin || find[*pg.SubLink](part) == nil {
			before = append(before, part)
		} else {
			after = append(after, part)
		}
	}
	if after != nil {
		guard.GetCaseExpr().Args[0].GetCaseWhen().Result = and(after...)
	}
	return and(append(before, guard)...)
}

// onCut returns a copy of a query that reads the fetched rows of the live scans too.
func (c *compiler) onCut(live []*scan, query *pg.Node, source arraySource) *pg.Node {
	for _, s := range live {
		table := s.node.Node
		defer func() { s.node.Node = table }()
		c.replace(s, source)
	}
	return proto.CloneOf(query)
}

// guard returns the condition that a live row is one of those that the FROM and WHERE in qualified find. The statement
// fails if the other stores' rows were fetched by columns of the row that have changed since, or if it cannot be told
// which row of the cut this is.
func guard(s *scan, qualified string, source arraySource) (*pg.Node, error) {
	// DISTINCT makes the planner expect few values, so that it hashes them however many there are.
	among := func(values ...string) string {
		return fmt.Sprintf("(%s) IN (SELECT DISTINCT %[1]s%s)", strings.Join(values, ", "), qualified)
	}
	fails := func(condition string) string { return " WHEN " + condition + " THEN " + s.changed() }
	key, carried := s.references(s.identity()), s.carried()
	var cases string
	switch {
	case key == nil:
		var row []string
		for i, ref := range s.references(carried) {
			row = append(row, ref+" AS "+carried[i].Quoted)
		}
		state := stateOf(s.references(carried))
		cases = among(state) + " THEN true" + fails(fmt.Sprintf( // the fetch would have returned it, and did not
			"%s NOT IN (SELECT DISTINCT %[1]s FROM %s) AND EXISTS (SELECT FROM (SELECT %s) t%s)",
			state, s.standIn(source), strings.Join(row, ", "), s.where(source)))
	case slices.ContainsFunc(carried, func(c *catalog.Column) bool { return s.keys[c] && !slices.Contains(s.identity(), c) }):
		judged := slices.DeleteFunc(carried, func(c *catalog.Column) bool { return !s.keys[c] && !slices.Contains(s.identity(), c) })
		cases = among(stateOf(s.references(judged))) + " THEN true" + fails(among(key...)) + fails(s.newerThanSnapshot())
	default:
		cases = among(key...) + " THEN true" + fails(s.newerThanSnapshot())
	}
	return analyze.ParseExpression("CASE WHEN " + cases + " ELSE false END")
}

// stateOf returns an expression that is equal for identical values only, and never NULL.
func stateOf(values []string) string {
	return "ROW(" + strings.Join(values, ", ") + `)::text COLLATE "C"`
}

// newerThanSnapshot returns the condition that the statement's snapshot lacks this version of a live row. PostgreSQL
// shows a statement such a version only in place of one that qualified, so if its key did not, the key has changed.
func (s *scan) newerThanSnapshot() string {
	return fmt.Sprintf("NOT EXISTS (SELECT FROM %s cleave_seen WHERE (%s) = (%s) AND cleave_seen.ctid = %s.ctid OFFSET 0)",
		s.table.Qualified, strings.Join(columnsOf("cleave_seen", s.identity()), ", "),
		strings.Join(s.references(s.identity()), ", "), quote(s.name))
}

// keysStand returns a condition that fails the statement if a row that qualified may have got a new primary key before
// the statement's snapshot: one that qualified is no longer as it was, and under another key there is a row that the
// fetch would have returned and did not. It is evaluated once.
func keysStand(s *scan, qualified string, source arraySource) (*pg.Node, error) {
	key, liveKey := strings.Join(s.references(s.identity()), ", "), strings.Join(columnsOf("t", s.identity()), ", ")
	state, liveState := stateOf(s.references(s.carried())), stateOf(columnsOf("t", s.carried()))
	var names []string
	for i := range s.identity() {
		names = append(names, fmt.Sprint("k", i))
	}
	found := fmt.Sprintf("(SELECT %s, %s%s) k (state, %s)", state, key, qualified, strings.Join(names, ", "))
	foundKey := "k." + strings.Join(names, ", k.")
	gone := fmt.Sprintf("SELECT FROM %s WHERE k.k0 IS NOT NULL AND NOT EXISTS (SELECT FROM %s t WHERE (%s) = (%s) AND %s = k.state)",
		found, s.table.Qualified, liveKey, foundKey, liveState)
	added := fmt.Sprintf("SELECT FROM (SELECT %s, %s%s EXCEPT SELECT %s, %s FROM %s) n (state, %s) WHERE NOT EXISTS (SELECT FROM %s WHERE (%s) = (n.%s))",
		liveState, liveKey, s.selection(source), state, key, s.standIn(source), strings.Join(names, ", "),
		found, foundKey, strings.Join(names, ", n."))
	return analyze.ParseExpression(fmt.Sprintf("(SELECT CASE WHEN NOT EXISTS (%s) THEN true WHEN EXISTS (%s) THEN %s ELSE true END)",
		gone, added, s.changed()))
}

// noNewMatches returns a condition that fails a MERGE if its target has a row that the fetch would have returned and did
// not. MERGE cannot leave such a row alone, and the source may have changed with it. It is evaluated once.
func noNewMatches(s *scan, source arraySource) (*pg.Node, error) {
	return analyze.ParseExpression(fmt.Sprintf("(SELECT CASE WHEN EXISTS (SELECT %s%s EXCEPT ALL SELECT %s FROM %s) THEN %s ELSE true END)",
		stateOf(columnsOf("t", s.carried())), s.selection(source), stateOf(s.references(s.carried())), s.standIn(source), s.changed()))
}

func columnsOf(row string, columns []*catalog.Column) (list []string) {
	for _, c := range columns {
		list = append(list, row+"."+c.Quoted)
	}
	return list
}

func (s *scan) changed() string {
	return failSQL(sqlstate.Retry, "a row of "+s.table.Qualified+" changed while the statement read other stores",
		"Run the transaction again.")
}

func (s *scan) references(columns []*catalog.Column) (list []string) {
	for _, c := range columns {
		list = append(list, quote(s.name)+"."+quote(s.alias(c)))
	}
	return list
}
