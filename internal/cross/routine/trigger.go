package routine

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/shortcut"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A statement's AFTER triggers all fire at its end. So a router can run them once the statement has returned, if nothing else happens at
// that end which they could tell from its having happened already. Their stand-ins say what has fired; see 58_handed_triggers.sql.

// Planner returns what analyses a statement that leaves its AFTER triggers to the router, and perhaps those before each row.
func Planner(c *analyze.Cache, before bool) *analyze.Cache {
	if before {
		return c.Heading()
	}
	return c.Handing()
}

// Handed returns a statement with such a plan, or says why it cannot have that.
func Handed(c *analyze.Cache, st analyze.Statement, before bool) (analyze.Statement, error) {
	found, err := Planner(c, before).Get(st.SQL, st.Path)
	if err != nil {
		return st, err
	}
	st.Plan = found[0].Plan
	known, ok := st.RoutineMemo.Load().(*memo)
	if !ok {
		if known = (&memo{obstacle: judge(c, st.Plan)}); before && known.obstacle == nil {
			known.obstacle = judgeBefore(c, st)
		}
		if before && known.obstacle == nil && hasSeveralRows(st) {
			known.ofRows = judgeRows(c, st)
		}
		tree, _ := st.Tree()
		known.oneRow = hasOneRow(c.Catalog(), st.Path, tree)
		known.owesAfter = owesAfter(st.Plan, known.oneRow)
		st.RoutineMemo.Store(known)
	}
	return st, known.obstacle
}

func judge(c *analyze.Cache, p *analyze.Plan) error {
	switch {
	case len(p.AfterTriggers) > 0:
		return fmt.Errorf("trigger %s on %s is fired by a function, a rule or TRUNCATE", p.AfterTriggers[0].Name, p.AfterTriggers[0].Table)
	case p.Kind < analyze.Select || p.Kind > analyze.CopyIn:
		return errors.New("the statement is no plain write")
	case p.Opaque || p.SessionState || p.Unknown || p.State.ComputesRead || len(p.Drifted) > 0:
		return errors.New("the statement or a BEFORE trigger has dynamic SQL, a temporary table or a change of settings")
	}
	late, err := usedByCascades(c, p)
	if err = cmp.Or(err, Overtaken(c, p, false)); err != nil {
		return err
	}
	for _, t := range p.Handed {
		switch table := t.Table; {
		case table.Kind != catalog.Table && table.Kind != catalog.PartitionedTable || table.HasRules:
			return fmt.Errorf("%s is a view or a foreign table, or has rules", table)
		case slices.ContainsFunc(table.Triggers, func(other *catalog.Trigger) bool { return other.Deferrable }):
			return fmt.Errorf("%s has a deferrable trigger", table)
		case t.Row && t.Transitions:
			return fmt.Errorf("trigger %s is for each row, and has a transition table", t.Name)
		}
		if _, err := copyOf(c, t.Function, t, pathIn(t.Function, p.Path)); err != nil {
			return err
		}
		if key := mayMend(c.Routine(t.Function, p.Path), p); key != "" && !t.Before {
			return fmt.Errorf("trigger %s may mend a violation of %s before PostgreSQL would look for that", t.Name, key)
		}
		reach := tablesOf(c.Routine(t.Function, p.Path))
		if i := slices.IndexFunc(reach, func(table *catalog.Relation) bool { return slices.Contains(late, table) }); i >= 0 {
			return fmt.Errorf("trigger %s uses %s, which a cascade uses too", t.Name, reach[i])
		}
	}
	return nil
}

// Overtaken says whether a deferrable trigger of another table could tell that it fires ahead of those that a plan leaves to the router.
// It stays with its store, and fires before the statement returns unless it is deferred. Retimed says that SET CONSTRAINTS may have run.
func Overtaken(c *analyze.Cache, p *analyze.Plan, retimed bool) error {
	tables := slices.Clone(p.Writes)
	for _, change := range cascadesOf(p.Changes) {
		tables = append(tables, change.Table)
	}
	for i := 0; i < len(tables); i++ { // it grows
		tables = append(tables, tables[i].Children...)
		for _, early := range tables[i].Triggers {
			if !early.Deferrable || early.Deferred && !retimed {
				continue
			}
			does := c.Routine(early.Function, p.Path)
			for _, t := range p.Handed {
				if other := c.Routine(t.Function, p.Path); !t.Before && (does.Opaque || changesFor(does, other) || changesFor(other, does)) {
					return fmt.Errorf("deferrable trigger %s on %s would fire ahead of trigger %s, and one changes what the other uses", early.Name, tables[i], t.Name)
				}
			}
		}
	}
	return nil
}

func changesFor(a, b *analyze.Plan) bool {
	return slices.ContainsFunc(slices.Concat(a.Writes, a.Sequences), func(table *catalog.Relation) bool { return slices.Contains(tablesOf(b), table) })
}

// usedByCascades returns the tables that PostgreSQL would use between a statement's triggers, and that are now used ahead of them all.
func usedByCascades(c *analyze.Cache, p *analyze.Plan) (tables []*catalog.Relation, _ error) {
	for _, change := range cascadesOf(p.Changes) {
		tables = append(tables, change.Table.Root)
		for _, t := range change.Table.Triggers {
			switch {
			case t.Events&eventOf(change.Change) == 0:
			case t.Before:
				tables = append(tables, tablesOf(c.Routine(t.Function, p.Path))...)
			case change.apart:
				return nil, fmt.Errorf("a cascade between stores fires an AFTER trigger of %s", change.Table)
			}
		}
	}
	return tables, nil
}

// mayMend returns a constraint that is checked among a statement's triggers, and whose violation one of those could take away.
func mayMend(trigger, statement *analyze.Plan) string {
	for _, key := range statement.Keys {
		parent, child := key.Parent.Root, key.Child.Root
		removes := changes(statement, parent, key.ParentColumns)
		adds := statement.MayInsert(child) || changes(statement, child, key.ChildColumns)
		if (removes || adds) &&
			(changes(trigger, child, key.ChildColumns) || trigger.MayInsert(parent) || changes(trigger, parent, key.ParentColumns)) {
			return key.Name
		}
	}
	for _, table := range statement.Writes {
		for _, key := range table.UniqueKeys {
			if key.Deferrable && slices.Contains(trigger.Writes, table) {
				return key.Name
			}
		}
	}
	return ""
}

// changes says whether a plan deletes from a table, or sets one of some columns.
func changes(p *analyze.Plan, table *catalog.Relation, columns []*catalog.Column) bool {
	return slices.ContainsFunc(slices.Concat(p.Changes, p.Actions), func(change analyze.Change) bool {
		return change.Table.Root == table && (change.Deleted || slices.ContainsFunc(columns, func(c *catalog.Column) bool {
			return c.Generated || slices.ContainsFunc(change.Columns, func(set *catalog.Column) bool { return set.Name == c.Name })
		}))
	})
}

func eventOf(change analyze.Change) catalog.Event {
	if change.Deleted {
		return catalog.Delete
	}
	return catalog.Update
}

// cascade is what a foreign key makes of a change.
type cascade struct {
	analyze.Change
	apart bool // a router runs it, or one that has led to it
}

// cascadesOf returns those of some changes, in any store.
func cascadesOf(changes []analyze.Change) (all []cascade) {
	for _, change := range changes {
		all = append(all, cascade{Change: change})
	}
	seen := map[[3]any]bool{}
	for i := 0; i < len(all); i++ { // it grows
		change := all[i]
		for _, key := range slices.Concat(change.Table.ReferencedBy, change.Table.Root.ReferencedBy) {
			action := key.OnDelete
			if !change.Deleted {
				action = key.OnUpdate
			}
			sets := change.Deleted || slices.ContainsFunc(key.ParentColumns, func(c *catalog.Column) bool { return c.Generated || slices.Contains(change.Columns, c) })
			if way := [3]any{key, change.Deleted, change.apart}; sets && action != catalog.NoAction && action != catalog.Restrict && !seen[way] {
				seen[way] = true
				all = append(all, cascade{analyze.Change{Table: key.Child, Deleted: change.Deleted && action == catalog.Cascade, Columns: key.ChildColumns}, change.apart || key.StandIn})
			}
		}
	}
	return all[len(changes):]
}

// reachOf returns a trigger's table, and all that its function can use.
func reachOf(c *analyze.Cache, t analyze.Trigger, path []string) []*catalog.Relation {
	return append(tablesOf(c.Routine(t.Function, path)), t.Table.Root)
}

// Event is the firing of a trigger, as its stand-in tells of that.
type Event struct {
	Schema, Table, Operation string
	Role                     string   // that it would have run as
	Arguments                []string // the last is the trigger's name
	Before                   bool     // for a row that is yet to be written. One with no name ends those of its row.
	Old, New                 *string  // rows, or for a statement arrays of them
}

// Inserted returns the event of an insert that has not run.
func Inserted(table *catalog.Relation, trigger string, arguments []string, rows []byte) Event {
	return Event{Schema: table.Schema, Table: table.Name, Operation: "INSERT", Arguments: append(slices.Clip(arguments), trigger), New: new(string(rows))}
}

// Noted returns the event that a notice tells of. The role is the statement's.
func Noted(notice *pgconn.Notice, role string) (n Event, _ error) {
	if !isStandIns(notice) || json.Unmarshal([]byte(notice.Message), &n) != nil || len(n.Arguments) == 0 {
		return n, sqlstate.Errorf(sqlstate.InsufficientPrivilege, "only cleave's own triggers may raise SQLSTATE %s", sqlstate.TriggerNote)
	}
	if n.Role != role { // as from PostgreSQL 18, in a cascade
		return n, unsupported.StoredCode.Errorf("trigger %q uses several stores, and so cannot run as %q for another role's statement", n.Arguments[len(n.Arguments)-1], n.Role)
	}
	return n, nil
}

func triggerOf(p *analyze.Plan, n Event) (_ analyze.Trigger, known bool) {
	for _, t := range p.Handed {
		if t.Name == n.Arguments[len(n.Arguments)-1] && t.Table.Name == n.Table && t.Table.Schema == n.Schema {
			return t, true
		}
	}
	return analyze.Trigger{}, false
}

// Fire runs an event's trigger. The plan is the statement's, from Handed.
func Fire(s Session, c *analyze.Cache, p *analyze.Plan, n Event) (returned []byte, err error) {
	t, known := triggerOf(p, n)
	if !known {
		return nil, sqlstate.Errorf(sqlstate.Retry, "trigger %q has fired, and the router did not expect that", n.Arguments[len(n.Arguments)-1])
	}
	err = under(s, c, t.Function, t, func(copied *Copy) error {
		outputs, err := (&run{Copy: copied, session: s}).fire(n)
		if len(outputs) > 0 {
			returned = outputs[0]
		}
		return err
	})
	return returned, err
}

func (r *run) fire(n Event) ([][]byte, error) {
	t, name, arguments := r.trigger, r.trigger.Name, n.Arguments[:len(n.Arguments)-1]
	given := map[string][]byte{
		"tg_name": []byte(name), "tg_when": []byte("AFTER"), "tg_level": []byte("ROW"), "tg_op": []byte(n.Operation), "tg_relid": []byte(t.Table.Qualified),
		"tg_relname": []byte(n.Table), "tg_table_name": []byte(n.Table), "tg_table_schema": []byte(n.Schema), "tg_nargs": []byte(strconv.Itoa(len(arguments))),
	}
	if t.Before {
		given["tg_when"] = []byte("BEFORE")
	}
	if len(arguments) > 0 {
		given["tg_argv"] = []byte("[0:" + strconv.Itoa(len(arguments)-1) + "]=" + literal.Array(arguments))
	}
	if t.Row {
		given["old"], given["new"] = bytesOf(n.Old), bytesOf(n.New)
	} else {
		given["tg_level"], r.transitions = []byte("STATEMENT"), map[string][]byte{oldRows: bytesOf(n.Old), newRows: bytesOf(n.New)}
	}
	for _, input := range r.inputs {
		r.values = append(r.values, given[input.name])
	}
	role, _ := r.session.Standing()
	if _, ran := r.provenFor.Load(role); ran && r.session.Takes(shortcut.StraightTriggers) && !r.session.InReachOfHandler() {
		return nil, r.runStraight()
	}
	outputs, err := r.finish()
	if err == nil && r.straight {
		r.provenFor.Store(role, nil)
	}
	return outputs, err
}

// isStandIns says whether a stand-in has raised a notice, with no function between it and the statement. Only cleave creates functions in
// its schema, and any other name that reads like one has to be quoted.
func isStandIns(n *pgconn.Notice) bool {
	where := unquoted.Replace(n.Where)
	return (strings.Contains(where, " cleave.note_trigger()") || strings.Contains(where, " cleave.end_row()")) && !strings.ContainsAny(where, "\"\n")
}

// unquoted is for a backend that has compiled them under quote_all_identifiers.
var unquoted = strings.NewReplacer(` "cleave"."note_trigger"()`, " cleave.note_trigger()", ` "cleave"."end_row"()`, " cleave.end_row()")
