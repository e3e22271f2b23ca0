package shape

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// An insert whose AFTER triggers a router runs can be deferred like any other, if its rehearsal tells what they would be given.
// The router runs them at once, and they do not fire again when the rows are stored.

// Handed is such a trigger.
type Handed struct {
	Name      string
	Row       bool
	Arguments []string
}

// isHanded says whether the statement's plan leaves a trigger to the router.
func (w *writer) isHanded(name string) bool {
	return w.Kind == Insert && slices.ContainsFunc(w.plan.Handed, func(t analyze.Trigger) bool { return t.Name == name && t.Table == w.Table })
}

// hand gives an insertion its Handed, and returns the expression of the row's text if it has any.
func (w *writer) hand(r *Insertion) (list []string) {
	for trigger, def := range w.triggersOf(catalog.Insert, nil) {
		if w.isHanded(trigger.Name) {
			w.block(def.GetWhenClause() != nil || r.Skips, ErrConditional)
			r.Handed = append(r.Handed, Handed{trigger.Name, def.GetRow(), arguments(def)})
		}
	}
	if r.Handed == nil {
		return nil
	}
	return []string{"pg_catalog.concat(ROW(" + strings.Join(w.table.image(), ", ") + "))"}
}

func arguments(def *pg.CreateTrigStmt) (all []string) {
	for _, argument := range def.GetArgs() {
		all = append(all, argument.GetString_().GetSval())
	}
	return all
}

// exactText is the condition that a row's text reads back as the same row.
const exactText = `pg_catalog.current_setting('extra_float_digits')::pg_catalog.int4 > 0`
