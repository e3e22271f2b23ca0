package shape

import (
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A stamp is a trigger that gives columns of its row the transaction's time, whatever the row, and does nothing else.
// The rehearsal makes those assignments, so that a client can be shown an insert's, and a batch can sum its updates. See journal/triggers.md.

const before = 2 // a trigger's timing

// firedBy is triggersOf without those that a router runs.
func (w *writer) firedBy(event catalog.Event, set []int) iter.Seq2[Trigger, *pg.CreateTrigStmt] {
	return func(yield func(Trigger, *pg.CreateTrigStmt) bool) {
		for trigger, def := range w.triggersOf(event, set) {
			if !w.isHanded(trigger.Name) && !yield(trigger, def) {
				return
			}
		}
	}
}

// triggersOf yields the triggers that an event may fire. Set lists the columns that an update names.
func (w *writer) triggersOf(event catalog.Event, set []int) iter.Seq2[Trigger, *pg.CreateTrigStmt] {
	mayChange := func(n *pg.Node) bool {
		i := w.table.index(n.GetString_().GetSval())
		return i < 0 || slices.Contains(set, i) || w.table.Columns[i].Generated
	}
	return func(yield func(Trigger, *pg.CreateTrigStmt) bool) {
		for _, trigger := range w.table.Triggers {
			tree, err := analyze.Statement{SQL: trigger.Definition}.Tree()
			w.note(err)
			def := tree.GetCreateTrigStmt()
			unlisted := event == catalog.Update && def.GetColumns() != nil && !slices.ContainsFunc(def.GetColumns(), mayChange)
			if catalog.Event(def.GetEvents())&event != 0 && !unlisted && !yield(trigger, def) {
				return
			}
		}
	}
}

// stamps returns the columns that an event stamps. Any other trigger is an obstacle.
func (w *writer) stamps(event catalog.Event, set []int) []int {
	columns, only := w.findStamps(event, set)
	w.block(!only, ErrTrigger)
	return columns
}

// findStamps returns no columns unless the event fires only stamps.
func (w *writer) findStamps(event catalog.Event, set []int) (columns []int, only bool) {
	for trigger, def := range w.firedBy(event, set) {
		var names []string
		rounds := trigger.Language == "plpgsql"
		if rounds {
			names = readStamp(trigger.Source)
		} else if trigger.Language == "c" && trigger.Source == "moddatetime" && len(def.GetArgs()) == 1 && event == catalog.Update {
			names = []string{def.GetArgs()[0].GetString_().GetSval()}
		}
		if names == nil || def.GetTiming() != before || !def.GetRow() || def.GetWhenClause() != nil || event == catalog.Update && def.GetColumns() != nil {
			return nil, false
		}
		for _, name := range names {
			i := w.table.index(name)
			if i < 0 || !w.table.Columns[i].takesTime(rounds) {
				return nil, false
			}
			columns = append(columns, i)
		}
	}
	return columns, true
}

// takesTime says whether a cast of the time gives the value that a stamp stores. Rounds says that the stamp heeds the column's precision.
func (c *Column) takesTime(rounds bool) bool {
	return (c.BaseOID == pgtype.TimestamptzOID || c.BaseOID == pgtype.TimestampOID) && c.Type == c.Base && !c.Generated && (rounds || c.Typmod < 0)
}

var (
	comments    = regexp.MustCompile(`--[^\r\n]*`)
	stampBody   = regexp.MustCompile(`(?is)^\s*begin\s(.*);\s*return\s+new\s*;\s*end\s*;?\s*$`)
	stampAssign = regexp.MustCompile(`(?i)^\s*new\.(?:(\w+)|"(\w+)")\s*:?=\s*(?:(?:pg_catalog\.)?(?:now|transaction_timestamp)\(\)|current_timestamp)\s*$`)
)

// readStamp returns the columns that a PL/pgSQL body stamps, or nil if it does anything else. Such a body has no string
// in which two dashes could begin no comment.
func readStamp(source string) (names []string) {
	body := stampBody.FindStringSubmatch(comments.ReplaceAllString(source, ""))
	if body == nil {
		return nil
	}
	for statement := range strings.SplitSeq(body[1], ";") {
		m := stampAssign.FindStringSubmatch(statement)
		if m == nil {
			return nil
		}
		names = append(names, strings.ToLower(m[1])+m[2])
	}
	return names
}

// stamp gives columns of an image the time.
func (w *writer) stamp(row image, stamped []int, evaluate func(*pg.Node, columns, *Column) string) {
	for _, i := range stamped {
		row[i] = evaluate(w.parse("now()"), w.noColumns, w.table.Columns[i])
	}
}

// evaluateNow writes an expression over a row that the rehearsal has whole, for a column or else for a condition.
func (w *writer) evaluateNow(n *pg.Node, resolve columns, c *Column) string {
	if c == nil {
		return w.now(n, resolve)
	}
	return c.assign(w.now(n, resolve), c.Base)
}
