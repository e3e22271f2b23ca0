package routine

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A BEFORE trigger must answer in the middle of its statement. So that runs twice. The first time it works out each row, locks any old
// one, tells the router, and writes nothing. The router runs the triggers. The second time it writes what they have made of those rows.
// So no trigger may use the table, where it would miss the rows ahead of its own, and see judgeRows. See 58_headed_triggers.sql.

// maxHeaded bounds the rows of an update or a delete, each of which looks through all.
const maxHeaded = 2000

func targetOf(tree *pg.Node) (target *pg.RangeVar, plain bool) {
	switch n := analyze.Unwrap(tree).(type) {
	case *pg.InsertStmt:
		return n.Relation, n.WithClause == nil && n.SelectStmt.GetSelectStmt().GetWithClause() == nil
	case *pg.UpdateStmt:
		return n.Relation, n.WithClause == nil && n.FromClause == nil
	case *pg.DeleteStmt:
		return n.Relation, n.WithClause == nil && n.UsingClause == nil
	}
	return nil, false
}

// judgeBefore says why a statement cannot run twice, if it cannot.
func judgeBefore(c *analyze.Cache, st analyze.Statement) error {
	tree, err := st.Tree()
	if err != nil {
		return err
	}
	target, plain := targetOf(tree)
	if !plain || st.Name != "" || !st.Heads() || st.BeforeTriggers != nil {
		return errors.New("a BEFORE trigger is fired by a function, COPY, MERGE, a cursor, or a write with WITH, FROM or USING")
	}
	table := c.Catalog().Lookup(st.Path, target.Schemaname, target.Relname)
	if err := judgeTarget(st, table); err != nil {
		return err
	}
	earlier := false
	for _, t := range st.Handed {
		if !t.Before {
			continue
		}
		does := c.Routine(t.Function, st.Path)
		switch {
		case t.Table != table || tree.GetInsertStmt().GetOnConflictClause().GetTargetList() != nil && t.Events&catalog.Update != 0:
			return fmt.Errorf("trigger %s is fired by a cascade or by ON CONFLICT", t.Name)
		case earlier && t.Conditional:
			return fmt.Errorf("trigger %s has a condition, and follows another BEFORE trigger", t.Name)
		case slices.Contains(tablesOf(does), table) || slices.ContainsFunc(does.Writes, func(r *catalog.Relation) bool { return slices.Contains(st.Reads, r) }):
			return fmt.Errorf("trigger %s uses its own table, or writes one that the statement reads", t.Name)
		}
		earlier = true
	}
	return nil
}

// Begun is Handed for a statement as its client has sent it. An insert's text may show that it has several rows. RowsOf counts them too.
func Begun(c *analyze.Cache, st analyze.Statement, before bool) (analyze.Statement, error) {
	st, err := Handed(c, st, before)
	if err != nil {
		return st, err
	}
	return st, handedMemo(st).ofRows
}

func hasSeveralRows(st analyze.Statement) bool {
	tree, _ := st.Tree()
	source := tree.GetInsertStmt().GetSelectStmt()
	return source != nil && len(source.GetSelectStmt().GetValuesLists()) != 1
}

// judgeRows says how a statement of several rows could tell that all are made before a trigger fires, and all fire before one is stored.
func judgeRows(c *analyze.Cache, st analyze.Statement) error {
	tree, err := st.Tree()
	if err != nil {
		return err
	}
	table, insert := headedTable(st.Plan), tree.GetInsertStmt()
	late := &pg.InsertStmt{ReturningList: insert.GetReturningList(), OnConflictClause: insert.GetOnConflictClause()}
	if slices.Contains(st.Rereads, table) || slices.ContainsFunc(st.Writes, func(r *catalog.Relation) bool { return r != table && !isCascade(st, r) }) ||
		st.LastValue && analyze.Find[*pg.FuncCall](late) != nil {
		return fmt.Errorf("a write of several rows to %s has a BEFORE trigger, and returns currval, or calls a function that writes or reads that table", table)
	}
	for _, t := range st.Handed {
		if !t.Before {
			continue
		}
		does := c.Routine(t.Function, st.Path)
		if does.State.Lastval && st.Sequences != nil || st.State.Lastval && does.Sequences != nil ||
			slices.ContainsFunc(does.Sequences, func(r *catalog.Relation) bool { return slices.Contains(st.Sequences, r) }) {
			return fmt.Errorf("trigger %s shares a sequence or lastval with a write of several rows", t.Name)
		}
		if i := slices.IndexFunc(does.Keys, func(key *catalog.ForeignKey) bool { return looksForRows(does, key, table, tree.GetUpdateStmt()) }); i >= 0 {
			return fmt.Errorf("trigger %s has %s checked, which would miss the earlier rows of its statement", t.Name, does.Keys[i].Name)
		}
	}
	return nil
}

// looksForRows says whether a trigger writes one end of a key, whose check then looks at the other, where its statement writes.
func looksForRows(trigger *analyze.Plan, key *catalog.ForeignKey, table *catalog.Relation, update *pg.UpdateStmt) bool {
	writes := func(end *catalog.Relation, columns []*catalog.Column) bool {
		return end.Root == table && (update == nil || slices.ContainsFunc(update.TargetList, func(set *pg.Node) bool {
			return slices.ContainsFunc(columns, func(c *catalog.Column) bool { return c.Name == set.GetResTarget().Name })
		}))
	}
	adds := trigger.MayInsert(key.Child.Root) || sets(trigger, key.Child, key.ChildColumns)
	removes := sets(trigger, key.Parent, key.ParentColumns) ||
		slices.ContainsFunc(trigger.Changes, func(change analyze.Change) bool { return change.Deleted && change.Table.Root == key.Parent.Root })
	return adds && writes(key.Parent, key.ParentColumns) || removes && writes(key.Child, key.ChildColumns)
}

// sets says whether a plan's update names one of some columns. It cannot tell for a table with a BEFORE trigger, whose plan has them all.
func sets(p *analyze.Plan, table *catalog.Relation, columns []*catalog.Column) bool {
	return slices.ContainsFunc(p.Changes, func(change analyze.Change) bool {
		return change.Table == table && !change.Deleted && len(change.Columns) < len(table.Columns) &&
			slices.ContainsFunc(columns, func(c *catalog.Column) bool { return slices.Contains(change.Columns, c) })
	})
}

func judgeTarget(st analyze.Statement, table *catalog.Relation) error {
	cascadesToTrigger := slices.ContainsFunc(cascadesOf(st.Changes), func(change cascade) bool {
		return !change.apart && slices.ContainsFunc(change.Table.Triggers, func(t *catalog.Trigger) bool { return t.Before && t.Row && t.Events&eventOf(change.Change) != 0 })
	})
	switch {
	case table == nil || table.Kind != catalog.Table || table.Root != table || table.Children != nil:
		return errors.New("a BEFORE trigger's table is partitioned or inherited, or is written through a view")
	case cascadesToTrigger || slices.ContainsFunc(table.Triggers, func(t *catalog.Trigger) bool { return t.Before && !t.Row && t.Events != catalog.Truncate }):
		return fmt.Errorf("%s has a BEFORE trigger for each statement, or cascades to a table with one for each row", table)
	case st.Kind == analyze.Insert && slices.ContainsFunc(table.Columns, func(c *catalog.Column) bool { return c.Granted }):
		return fmt.Errorf("%s has a BEFORE trigger, and grants on single columns", table)
	case st.Kind == analyze.Insert:
		return nil
	case !slices.ContainsFunc(table.UniqueKeys, func(key *catalog.UniqueKey) bool { return key.Primary }):
		return fmt.Errorf("%s has a BEFORE trigger, and no primary key", table)
	case st.Sequences != nil || st.Rereads != nil || st.Notifies || st.Outside != "" || st.Stored != nil && st.State.Volatile ||
		slices.ContainsFunc(st.Reads, func(r *catalog.Relation) bool { return r.Group != table.Group && !isCascade(st, r) }):
		return errors.New("an update or a delete with a BEFORE trigger draws an id, calls a volatile function, or reads another group")
	}
	return nil
}

func isCascade(st analyze.Statement, table *catalog.Relation) bool {
	return slices.ContainsFunc(st.Actions, func(change analyze.Change) bool { return change.Table.Root == table })
}

// round is what cleave.end_row is told.
type round struct {
	Table string
	First bool
	Rows  map[string]string
	Left  *int // how many more rows are the statement's. The next is skipped, and shows that those were stored.
	Stops bool // that one fails instead, so that nothing happens at the statement's end
}

func (r round) text() string {
	text, _ := json.Marshal(r) //nolint:errchkjson // it has only strings
	return string(text)
}

func headedTable(p *analyze.Plan) *catalog.Relation {
	return p.Handed[slices.IndexFunc(p.Handed, func(t analyze.Trigger) bool { return t.Before })].Table
}

// FirstRound returns what the store is told the first time.
func FirstRound(p *analyze.Plan) string {
	table := headedTable(p)
	return round{Table: table.Schema + "/" + table.Name, First: true}.text()
}

// SecondRound is how a statement goes on once its BEFORE triggers have run.
type SecondRound struct {
	Query wire.Query
	Round string
	Rows  int64 // that it must write, or -1 for an insert
}

// Row is one that a statement's first round has made.
type Row struct {
	Event
	triggers []Event
	made     []byte // by those, or nil if one skips it
	changed  *int   // counts the statement's rows that are to be updated or deleted
}

// RowsOf returns those that a first round's events tell of.
func RowsOf(c *analyze.Cache, st analyze.Statement, events []Event) (rows []Row, _ error) {
	var fired []Event
	changed := 0
	for _, e := range events {
		if endsRow(e) {
			rows, fired = append(rows, Row{Event: e, triggers: fired, changed: &changed}), nil
		} else if e.Before {
			fired = append(fired, e)
		}
	}
	if len(rows) > 1 {
		if err := judgeRows(c, st); err != nil {
			return nil, errCannotSpan(err)
		}
	}
	return rows, nil
}

func endsRow(e Event) bool { return e.Before && e.Table == "" }

// CountRows returns how many a round has begun to write.
func CountRows(events []Event) (n int) {
	for _, e := range events {
		if endsRow(e) {
			n++
		}
	}
	return n
}

// Fire runs a row's triggers.
func (row *Row) Fire(s Session, c *analyze.Cache, p *analyze.Plan) error {
	latest := row.New
	for _, e := range row.triggers {
		e.New = latest
		returned, err := Fire(s, c, p, e)
		if err != nil || returned == nil {
			return err
		}
		if latest != nil {
			latest = new(string(returned))
		}
	}
	if row.made = bytesOf(cmp.Or(latest, row.Old)); row.Old != nil {
		*row.changed++
	}
	if *row.changed > maxHeaded {
		return sqlstate.Errorf(sqlstate.TooLarge, "a BEFORE trigger uses several stores, and its statement has more than %d rows", maxHeaded)
	}
	return nil
}

// Returns says whether the second round comes to a row.
func (row *Row) Returns() bool { return row.made != nil || row.Old != nil }

// SecondRoundOf is for rows whose triggers have run. The query is the client's. If it stops, it fails once it has stored them.
func SecondRoundOf(st analyze.Statement, q wire.Query, rows []Row, stops bool) (SecondRound, error) {
	table := headedTable(st.Plan)
	next := round{Table: table.Schema + "/" + table.Name, Stops: stops}
	if st.Kind != analyze.Insert {
		if next.Rows = map[string]string{}; stops {
			next.Left = new(len(rows))
		}
		for _, row := range rows {
			if row.made != nil {
				next.Rows[*row.Old] = string(row.made)
			}
		}
		return SecondRound{q, next.text(), int64(len(next.Rows))}, nil
	}
	var inserted [][]byte
	for _, row := range rows {
		if row.made != nil {
			inserted = append(inserted, row.made)
		}
	}
	if len(rows) > 0 && (stops || inserted != nil && rows[len(rows)-1].made == nil) {
		next.Left = new(len(inserted))
		inserted = append(inserted, bytesOf(rows[0].New))
	}
	q, err := insertOf(st, table, q, inserted)
	return SecondRound{q, next.text(), -1}, err
}

// insertOf returns a client's insert with rows in place of its own, so that no default is evaluated again.
func insertOf(st analyze.Statement, table *catalog.Relation, client wire.Query, rows [][]byte) (q wire.Query, _ error) {
	tree, err := st.Tree()
	if err != nil {
		return q, err
	}
	insert := tree.GetInsertStmt()
	var names []string
	insert.Cols, insert.Override = nil, pg.OverridingKind_OVERRIDING_SYSTEM_VALUE
	for _, c := range table.Columns {
		if !c.Generated {
			insert.Cols, names = append(insert.Cols, pg.MakeResTargetNodeWithName(c.Name, 0)), append(names, "r."+c.Quoted)
		}
	}
	own := len(client.Params) + 1
	source, err := analyze.ParseExpression(fmt.Sprintf("(SELECT %s FROM pg_catalog.unnest($%d::%s[]) r)", strings.Join(names, ", "), own, table.Qualified))
	if err != nil {
		return q, err
	}
	insert.SelectStmt = source.GetSubLink().Subselect
	sql, err := analyze.Print(tree)
	q = wire.Query{ResultFormats: client.ResultFormats, Promise: client.Promise}
	var used []int
	q.SQL = analyze.ReplaceParams(sql, func(n int) string {
		if !slices.Contains(used, n) {
			value, oid, format := literal.NullableArray(rows), uint32(0), int16(0)
			if n != own {
				value, format = client.Params[n-1], client.ParamFormat(n-1)
			}
			if n != own && n <= len(client.ParamOIDs) {
				oid = client.ParamOIDs[n-1]
			}
			used, q.Params, q.ParamOIDs, q.ParamFormats = append(used, n), append(q.Params, value), append(q.ParamOIDs, oid), append(q.ParamFormats, format)
		}
		return "$" + strconv.Itoa(slices.Index(used, n)+1)
	})
	return q, err
}
