package analyze

import (
	"regexp"
	"slices"
	"strings"

	"cleave/internal/sql/catalog"
)

// Some code runs, or leaves its mark on a connection, with no call that a statement shows.

// Cascade is what a foreign key's action, which a router runs in the child's store, does there to the session.
type Cascade struct {
	Table *catalog.Relation
	*Plan
}

// stateInCascade takes the plan of a foreign key's action on a table.
func (a *analysis) stateInCascade(table *catalog.Relation, action *Plan) {
	l := &a.plan.State
	if action.Outside != "" {
		a.plan.Outside = action.Outside
	}
	if action.SessionState || action.Advisory || len(action.Sequences) > 0 {
		l.Cascades = append(l.Cascades, Cascade{table, action})
	}
	l.Cascades = append(l.Cascades, action.State.Cascades...)
	l.AsksAddress, a.plan.BackendPID = l.AsksAddress || action.State.AsksAddress, a.plan.BackendPID || action.BackendPID
	l.AsksQuery = l.AsksQuery || action.State.AsksQuery || action.Opaque && a.catalog.AsksClient
}

// stateInConversions makes any query one that may read, write or change settings, if a cast or a domain's check can. Nothing
// in its text says which of those it uses.
func (a *analysis) stateInConversions() {
	p := a.plan
	for _, table := range p.Writes {
		a.timeInType(table.Name)
	}
	functions := a.catalog.Operators(catalog.Conversions)
	if functions == nil || p.State.SetsLocally || (p.Kind < Select || p.Kind > Explain) && p.Kind != Declare {
		return
	}
	inner := newAnalysis(a.cache, p.Path)
	for _, f := range functions {
		if f.Builtin || f.Extension == "" {
			inner.function(scope{path: p.Path}, f)
		}
	}
	p.Consults, p.State.WritesInCast = inner.plan.Reads, inner.plan.MayWrite || inner.plan.State.SetsSequences
	if a.converts {
		p.Time.Note(inner.plan.Time.Needs())
	}
	if inner.plan.Opaque {
		p.Consults = a.catalog.Relations
	}
	if in := inner.plan; in.State.SetsSetting || in.State.HidesSetting {
		p.SessionState, p.State.HidesSetting = true, true
	}
}

// stateAtCommit finds the triggers that may draw from a sequence after the router has read its values back.
func (a *analysis) stateAtCommit() {
	for _, table := range a.plan.Writes {
		for _, t := range table.Triggers {
			if !t.Deferrable || a.plan.Kind == DDL {
				continue
			}
			if p := a.cache.Routine(t.Function, a.plan.Path); len(p.Sequences) > 0 || p.Opaque {
				a.plan.State.AtCommit = append(a.plan.State.AtCommit, p)
			}
		}
	}
}

// DiscardsSequences matches the statement that makes a connection forget its currval and lastval.
var DiscardsSequences = regexp.MustCompile(`(?i)\bdiscard\s+sequences\b`)

var (
	resets        = regexp.MustCompile(`(?i)\breset\s`)
	relaxesCommit = regexp.MustCompile(`(?i)(\bset\s+((local|session)\s+)?"?|set_config\s*\(\s*'+)synchronous_commit\b`)
	usesRows      = regexp.MustCompile(`(?i)\bfrom\s+[\w."]+\s*(;|$|\b(as|where|join|limit|order)\b|\w+\s+(where|join)\b)`)
	immutableCall = new(int) // marks an analysis that has met an immutable function of the application's
)

// stateInDefinition notes what any call of one of the application's functions leaves.
func (a *analysis) stateInDefinition(f *catalog.Function) {
	l := &a.plan.State
	for _, name := range f.Sets {
		if name = strings.ToLower(name); strings.Contains(name, ".") && !slices.Contains(l.Defines, name) {
			l.Defines = append(l.Defines, name)
		}
		if l.Retimes = l.Retimes || name == "transaction_timeout"; name == "session_replication_role" {
			a.setting(name)
		}
	}
	if relaxesCommit.MatchString(f.Source) { // perhaps in dynamic SQL
		a.setting("synchronous_commit")
	}
	l.Discards = l.Discards || DiscardsSequences.MatchString(f.Source)
	l.Resets = l.Resets || resets.MatchString(f.Source)
	l.ResetNames = slices.Compact(append(l.ResetNames, f.Resets...))
	if f.Immutable && !f.Builtin && f.Extension == "" {
		a.first(immutableCall, "")
		l.Folds = l.Folds || usesRows.MatchString(f.Source)
	}
}

// folds says whether a plan could keep what an immutable function has wrongly made of the session or the time.
func (a *analysis) folds() bool {
	return !a.first(immutableCall, "") && (a.plan.State.AsksSetting || a.plan.Time.Stored)
}
