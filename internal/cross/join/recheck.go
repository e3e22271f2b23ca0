package join

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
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
	if s.table.PrimaryKey != nil && !s.anonymous && !s.merged && (s.table.Kind != catalog.Table || s.table.Children == nil) {
		return s.table.PrimaryKey
	}
	return nil
}

// place stands for where a version of a row is. A key does not tell a row from one that has since taken over that key.
var place = &catalog.Column{Name: "cleave_place", Quoted: "cleave_place", Type: "pg_catalog.text", TypeOID: pgtype.TextOID}

func placeOf(row string) string {
	return fmt.Sprintf("pg_catalog.concat(%[1]s.tableoid, ' ', %[1]s.ctid)", row)
}

// wasFetched returns the condition that a live row is one of the fetch's, or has come of one by updates that kept the values
// of some columns. The last test reads all fetched rows, and is reached only by a row that has changed again since the second was hashed.
func (s *scan) wasFetched(row string, columns []*catalog.Column, values []string, source arraySource) string {
	fetched := s.rowsSQL(append(slices.Clip(columns), place), func(c *catalog.Column) string { return c.Name }, source) + " cleave_fetched"
	return fmt.Sprintf("(%s IN (SELECT DISTINCT cleave_place FROM %s) OR "+
		"(%[4]s, %[1]s) IN (SELECT DISTINCT %[3]s, cleave.latest_place(cleave_place) FROM %[2]s) OR EXISTS (SELECT FROM %[2]s WHERE "+
		"CASE WHEN %[3]s = %[4]s THEN cleave.is_same_row(cleave_place, %[5]s.tableoid, %[5]s.ctid) END))",
		placeOf(row), fetched, s.stateOf(columns, columnsOf("cleave_fetched", columns)), s.stateOf(columns, values), row)
}

// isUnread says whether the statement writes or locks the scan's rows without looking at them.
func (s *scan) isUnread() bool { return s.live && len(s.used) == 0 && !s.whole }

// checkUnreadTargets refuses a write that PostgreSQL would not hold to its target's SELECT privilege and policies, if those
// could keep a row from the fetch.
func (c *compiler) checkUnreadTargets(ctx context.Context) error {
	for _, s := range c.scans {
		if c.Cut != nil && s.isUnread() && slices.Contains(c.targets, s) {
			check := wire.Text(`SELECT cleave.require_readable(cleave.relation($1, $2))`, s.table.Schema, s.table.Name)
			if _, err := c.Stores.Exec(ctx, s.store, check); err != nil {
				return err
			}
			c.checks = append(c.checks, check)
		}
	}
	return nil
}

func (s *scan) useIdentity() {
	s.placed = !s.anonymous && (s.table.Kind == catalog.Table || s.table.Kind == catalog.PartitionedTable)
	for _, c := range s.table.Columns { // with no places, the more values tell a new row from an old one the better
		if !s.placed && slices.Contains(s.readable, c.Name) {
			s.used[c] = true
		}
	}
	if s.useKey(); len(s.used) == 0 && s.table.Columns != nil {
		s.used[s.table.Columns[0]] = true
	}
}

func (s *scan) useKey() {
	for _, c := range s.identity() {
		s.used[c] = true
	}
}

// keepToTops does for a transaction with one snapshot what the guard does otherwise: the other scans have no rows for those beyond a top.
func (c *compiler) keepToTops(r recheck, source arraySource) {
	for _, s := range r.live {
		if s.top != nil {
			fetched, err := analyze.ParseExpression(fmt.Sprintf("(%s) IN (SELECT %[1]s FROM %s)", strings.Join(s.references(s.identity()), ", "), s.standIn(source)))
			c.fail(err)
			*r.where = and(*r.where, fetched)
		}
	}
}

// findAnonymous notes the scans whose system columns the caller may not read, as it has privileges on some columns only.
func (c *compiler) findAnonymous(ctx context.Context, scans ...*scan) error {
	r, pipelines := &runner{Request: c.Request}, map[int]*wire.Batch{}
	for _, s := range scans {
		if !s.summary && !s.anonymous {
			q := wire.Text(`SELECT pg_catalog.has_table_privilege($1, 'SELECT')`, s.table.Qualified)
			pipelineTo(pipelines, s.store).Queue(q, func(result wire.Result) error {
				s.anonymous = !isTrue(result)
				return nil
			})
		}
		if s.live && c.Cut != nil {
			q := wire.Text(`SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid OPERATOR(pg_catalog.=) $1::pg_catalog.regclass
				AND pg_catalog.has_column_privilege(attrelid, attnum, 'SELECT')`, s.table.Qualified)
			pipelineTo(pipelines, s.store).Queue(q, func(result wire.Result) error {
				for _, row := range result.Rows {
					s.readable = append(s.readable, string(row[0]))
				}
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
			c.fail(refusal(unsupported.Recheck, hintRepeatable, "this statement cannot lock or write %s across stores: %v", s.table, err))
			return
		}
		qualified := strings.TrimPrefix(body, "SELECT")
		guard, err := guard(s, qualified, source)
		if c.fail(err); err == nil && len(s.keys) > 0 {
			*r.where = guarded(*r.where, guard)
		} else if err == nil {
			*r.where = and(*r.where, guard)
		}
		var check *pg.Node
		switch {
		case s.top != nil:
			check, err = topKeysStand(s, source)
		case s.identity() != nil:
			check, err = keysStand(s, qualified, source)
		case !s.placed: // a new row may look like an old one
			check, err = noNewMatches(s, source)
		}
		if c.fail(err); check != nil {
			*r.where = and(*r.where, check)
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
	// same is the first case's condition, given that the row looks like one that qualified.
	same := func(looks string, columns []*catalog.Column) string {
		if !s.placed {
			return looks + " THEN true"
		}
		return fmt.Sprintf("CASE WHEN %s THEN CASE WHEN %s THEN true ELSE %s END END THEN true",
			looks, s.wasFetched(quote(s.name), columns, s.references(columns), source), s.changed())
	}
	var cases string
	switch {
	case key == nil:
		var row []string
		for i, ref := range s.references(carried) {
			row = append(row, ref+" AS "+carried[i].Quoted)
		}
		state := s.stateOf(carried, s.references(carried))
		cases = same(among(state), carried) + fails(fmt.Sprintf( // the fetch would have returned it, and did not
			"%s NOT IN (SELECT DISTINCT %[1]s FROM %s) AND EXISTS (SELECT FROM (SELECT %s) t%s)",
			state, s.standIn(source), strings.Join(row, ", "), s.where(source)))
	case slices.ContainsFunc(carried, func(c *catalog.Column) bool { return s.keys[c] && !slices.Contains(s.identity(), c) }):
		judged := slices.DeleteFunc(carried, func(c *catalog.Column) bool { return !s.keys[c] && !slices.Contains(s.identity(), c) })
		cases = same(among(s.stateOf(judged, s.references(judged))), s.identity()) + fails(among(key...)) + fails(s.newerThanSnapshot())
	default:
		cases = same(among(key...), s.identity()) + fails(s.newerThanSnapshot())
	}
	return analyze.ParseExpression("CASE WHEN " + cases + " ELSE false END")
}

// stateOf returns an expression that is equal for identical values only, and never NULL.
func (s *scan) stateOf(columns []*catalog.Column, values []string) string {
	values = slices.Clone(values)
	for i, c := range columns {
		if _, plain := carriers[base(c).TypeOID]; !plain || base(c).TypeOID == pgtype.Float4OID || base(c).TypeOID == pgtype.Float8OID {
			values[i] = s.textOf(c, values[i]) // a session may print floats rounded
		}
	}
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
	state, liveState := s.stateOf(s.carried(), s.references(s.carried())), s.stateOf(s.carried(), columnsOf("t", s.carried()))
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

// topKeysStand is keysStand for a scan of which most rows were not fetched. No row has lost its key after an update, and none that
// still matches has another place in the order: the rows beyond the top could then come before it, or before the next.
func topKeysStand(s *scan, source arraySource) (*pg.Node, error) {
	order := strings.Join(s.top.order, " ")
	sorted := slices.DeleteFunc(s.carried(), func(c *catalog.Column) bool {
		return !slices.Contains(s.identity(), c) && !strings.Contains(order, "t."+c.Name) && !strings.Contains(order, `t."`)
	})
	fetched := s.rowsSQL(append(slices.Clip(sorted), place), func(c *catalog.Column) string { return c.Name }, source)
	sameKey := fmt.Sprintf("(%s) = (%s)", strings.Join(columnsOf("t", s.identity()), ", "), strings.Join(columnsOf("k", s.identity()), ", "))
	moved := append(slices.Clone(s.filters), sameKey, s.stateOf(sorted, columnsOf("t", sorted))+" <> "+s.stateOf(sorted, columnsOf("k", sorted)))
	return analyze.ParseExpression(fmt.Sprintf("(SELECT CASE WHEN EXISTS (SELECT FROM %s k WHERE CASE WHEN NOT EXISTS (SELECT%s WHERE %s OFFSET 0) "+
		"THEN cleave.latest_place(cleave_place) <> cleave_place ELSE EXISTS (SELECT%[2]s%[4]s OFFSET 0) END) THEN %s ELSE true END)",
		fetched, s.from(), sameKey, whereOf(moved), s.changed()))
}

// noNewMatches returns a condition that fails the statement if its target has a row that the fetch would have returned and did
// not. MERGE cannot leave such a row alone, and the source may have changed with it. It is evaluated once.
func noNewMatches(s *scan, source arraySource) (*pg.Node, error) {
	carried, live := s.carried(), columnsOf("t", s.carried())
	added := fmt.Sprintf("EXISTS (SELECT %s%s EXCEPT ALL SELECT %s FROM %s)",
		s.stateOf(carried, live), s.selection(source), s.stateOf(carried, s.references(carried)), s.standIn(source))
	if s.placed {
		added += fmt.Sprintf(" OR EXISTS (SELECT FROM (SELECT %s AS fetched%s OFFSET 0) r WHERE NOT fetched)",
			s.wasFetched("t", carried, live, source), s.selection(source))
	} else if s.underlying != nil {
		added += " OR " + s.hasNewVersions(source)
	}
	return analyze.ParseExpression(fmt.Sprintf("(SELECT CASE WHEN %s THEN %s ELSE true END)", added, s.changed()))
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
