package analyze

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// read adds a read of r, which may be nil, with or without row locks.
func (a *analysis) read(s scope, r *catalog.Relation, lock bool) {
	if r == nil || !a.first(r, fmt.Sprint("read ", lock, lock && s.excludes, s.own && !s.stored, s.afresh, s.path)) {
		return
	}
	p := a.plan
	switch a.drifted(r, false); {
	case r.System:
		p.SystemCatalog = true
		a.stateInRelation(s, r)
		a.listsSequences = a.listsSequences || r.Name == "pg_sequences"
	case r.Kind == catalog.Sequence:
		add(&p.Sequences, r)
		a.usesSequences = a.usesSequences || !s.own || lock
	case r.Kind == catalog.View:
		a.seesPIDs, a.passesSource = a.seesPIDs || hidesPIDs(r.Query), a.passesSource || passesSource(r)
		a.depend(s, r.Query, lock)
	case !s.own && !lock && a.isReference(r):
	case r.HasRows():
		if add(&p.Reads, r.Root); s.afresh {
			add(&p.Rereads, r.Root)
		} else if !s.own && !s.acting {
			p.stableReads++
		}
		if lock {
			add(&p.Locks, r.Root)
		}
		if lock && s.excludes {
			a.exclude(Exclusion{Table: r.Root, Hidden: !s.own || s.stored})
		}
		a.policies(s, r)
		if r.Kind != catalog.PartitionedTable {
			for _, child := range r.Children {
				a.read(s, child, lock)
			}
		}
	}
}

func (a *analysis) exclude(e Exclusion) {
	if !slices.Contains(a.plan.Exclusions, e) {
		a.plan.Exclusions = append(a.plan.Exclusions, e)
	}
}

func (a *analysis) policies(s scope, r *catalog.Relation) {
	if r.RowSecurity {
		a.depend(s, r.Policies, false)
		a.plan.State.KeysByPID = a.plan.State.KeysByPID || a.plan.BackendPID && a.cache.pidUses().calls(r.Policies)
	}
}

// depend adds what a stored expression or query does.
func (a *analysis) depend(s scope, d catalog.Dependencies, lock bool) {
	s.stored = true
	if a.plan.Time.Note(d.Clock); d.Spells {
		a.plan.Time.Stored, a.plan.Time.Spells = true, true
	}
	if d.Xmin {
		a.xmin.read(s)
		a.plan.State.HidesXmin = a.plan.State.HidesXmin || slices.ContainsFunc(d.Reads, func(r *catalog.Relation) bool { return !r.System })
	}
	defer func() {
		a.plan.State.KeysByPID = a.plan.State.KeysByPID || a.plan.BackendPID && a.cache.pidUses().queries(d)
	}()
	if d.Notifies {
		a.notifies()
	}
	if d.TableOID {
		a.needsFirstStore("an OID that a view gives")
	}
	if d.ClassStatistics {
		a.plan.State.HiddenFact = "pg_class"
	}
	for _, r := range d.Reads {
		a.read(s, r, lock)
	}
	for _, r := range d.Locks {
		locking := s
		locking.excludes = true // the catalog does not say how strongly
		a.read(locking, r, true)
		a.plan.State.TriesLocks = true
	}
	for _, r := range d.Writes {
		a.plan.MayWrite = true
		a.read(s, r, false)
		a.write(s, r, catalog.Insert|catalog.Update|catalog.Delete, nil)
	}
	for _, r := range d.Sequences {
		add(&a.plan.Sequences, r)
		a.usesSequences = true
	}
	for _, f := range d.Functions {
		if usesPages(f) {
			a.plan.State.HiddenPages = f.Name
		}
		if f.Builtin && takesSequence(f.Name) && d.Sequences == nil {
			a.plan.Opaque = true
		}
		if f.Builtin {
			caller := s
			caller.fixed = s.fixed || d.Fixed
			a.stateInCall(caller, f.Name, nil)
		}
		a.function(s, f)
	}
}

// write adds a write to r, which may be nil. Columns are those that an insert gives or an update sets; nil stands
// for an insert that may give none, and for an update that may set all.
func (a *analysis) write(s scope, r *catalog.Relation, events catalog.Event, columns []string) {
	if r == nil || !a.first(r, fmt.Sprintf("write %d %q %q %t", events, columns, s.path, s.acting)) {
		return
	}
	if r.System {
		a.plan.SystemCatalog = true
		a.plan.SessionState = a.plan.SessionState || r.Name == "pg_settings"
		return
	}
	if a.drifted(r, true); r.HasRows() {
		add(&a.plan.Writes, r.Root)
	}
	a.plan.SessionState = a.plan.SessionState || a.isReference(r) // which makes a router look for what it must repeat
	if r.Kind == catalog.ForeignTable {                           // its server commits first
		a.plan.Outside = "foreign table " + r.Name
	}
	a.plan.RuleSelects = a.plan.RuleSelects || r.RuleSelects && s.own
	a.depend(s, r.Rules, false)
	if r.RuleEvents&events != 0 {
		a.noteSteady(s, r.Rules, r)
	}
	a.policies(s, r)
	if events&catalog.Insert != 0 {
		add(&a.plan.inserts, r.Root)
		a.defaults(s, r, columns)
	}
	if r.Kind == catalog.View {
		a.writeView(s, r, events, columns)
		return
	}
	if r.Kind == catalog.PartitionedTable && events&catalog.Update != 0 {
		// A row that changes partition is deleted from one and inserted into another.
		for _, child := range r.Children {
			a.triggers(s, child, catalog.Insert|catalog.Delete, nil)
		}
	}
	if a.triggers(s, r, events, columns) && events&catalog.Update != 0 {
		columns = nil
	}
	for _, check := range r.Checks {
		if a.depend(s, check.Uses, false); events != catalog.Delete {
			a.noteSteady(s, check.Uses, nil)
		}
	}
	if s.acting {
		a.plan.Actions = append(a.plan.Actions, changesOf(r, events, columns)...)
	} else {
		a.plan.Changes = append(a.plan.Changes, changesOf(r, events, columns)...)
	}
	a.foreignKeys(s, r, events, columns)
	if r.Root != r {
		a.foreignKeys(s, r.Root, events, columns)
	}
	if r.Kind == catalog.PartitionedTable || events != catalog.Insert {
		for _, child := range r.Children {
			a.write(s, child, events, columns)
		}
	}
}

// noteSteady adds to Plan.Steady what a stored part of a write reads, other than the rows that are written.
func (a *analysis) noteSteady(s scope, d catalog.Dependencies, written *catalog.Relation) {
	reads := slices.DeleteFunc(slices.Clone(d.Reads), func(r *catalog.Relation) bool { return r == written || slices.Contains(d.Writes, r) })
	functions := slices.DeleteFunc(slices.Clone(d.Functions), func(f *catalog.Function) bool { return f.Builtin || f.Volatile })
	if s.afresh || s.acting || !s.own || len(reads)+len(functions) == 0 {
		return
	}
	inner := newAnalysis(a.cache, s.path)
	inner.depend(scope{path: s.path}, catalog.Dependencies{Reads: reads, Functions: functions}, false)
	for _, r := range inner.plan.Reads {
		add(&a.plan.Steady, r)
	}
}

// noteSteadyDefaults does so for the defaults that a write uses. With no columns named, it gives the first width.
func (a *analysis) noteSteadyDefaults(s scope, r *catalog.Relation, given []string, width int) {
	if r == nil {
		return
	}
	for i, c := range r.Columns {
		if c.Default != nil && !slices.Contains(given, c.Name) && (given != nil || i >= width) {
			a.noteSteady(s, *c.Default, nil)
		}
	}
	if r.Kind == catalog.View && len(r.Query.Reads) == 1 {
		for _, c := range r.Columns[:min(width, len(r.Columns))] {
			given = append(given, c.Name)
		}
		a.noteSteadyDefaults(s, r.Query.Reads[0], given, 0)
	}
}

// widthOf returns how many columns a query gives at least.
func (a *analysis) widthOf(s scope, query *pg.SelectStmt) (width int) {
	if query.GetLarg() != nil {
		return a.widthOf(s, query.Larg)
	}
	columns := query.GetTargetList()
	if rows := query.GetValuesLists(); rows != nil {
		columns = rows[0].GetList().GetItems()
	}
	for _, column := range columns {
		fields := column.GetResTarget().GetVal().GetColumnRef().GetFields()
		if len(fields) == 0 || fields[len(fields)-1].GetAStar() == nil {
			width++
			continue
		}
		var star int
		for _, from := range Find[*pg.RangeVar](query) {
			name := cmp.Or(from.GetAlias().GetAliasname(), from.Relname)
			meant := len(fields) == 1 && slices.ContainsFunc(query.FromClause, func(n *pg.Node) bool { return n.GetRangeVar() == from }) ||
				len(fields) == 2 && fields[0].GetString_().GetSval() == name
			if r := a.catalog.Lookup(s.path, from.Schemaname, from.Relname); meant && r != nil {
				star = len(r.Columns)
			}
		}
		width += max(star, 1)
	}
	return width
}

func changesOf(r *catalog.Relation, events catalog.Event, columns []string) (changes []Change) {
	if events&catalog.Delete != 0 {
		changes = append(changes, Change{Table: r, Deleted: true})
	}
	if events&catalog.Update != 0 {
		set := slices.DeleteFunc(slices.Clone(r.Columns), func(c *catalog.Column) bool { return columns != nil && !slices.Contains(columns, c.Name) })
		changes = append(changes, Change{Table: r, Columns: set})
	}
	return changes
}

func (a *analysis) writeView(s scope, r *catalog.Relation, events catalog.Event, columns []string) {
	a.triggers(s, r, events, columns)
	for _, t := range r.Triggers {
		if t.Instead {
			events &^= t.Events
		}
	}
	if events == 0 {
		return
	}
	a.depend(s, r.Query, false)
	if len(r.Query.Reads) == 1 {
		a.noteSteady(s, r.Query, r.Query.Reads[0])
	} else {
		a.noteSteady(s, r.Query, nil)
	}
	for _, base := range r.Query.Reads {
		a.write(s, base, events, nil)
	}
}

// defaults adds the defaults of the columns that are not given.
func (a *analysis) defaults(s scope, r *catalog.Relation, given []string) {
	if r == nil {
		return
	}
	for _, c := range r.Columns {
		if c.Default == nil || slices.Contains(given, c.Name) {
			continue
		}
		d := *c.Default
		if s.own && r.Root == a.spelled && r.HasRows() && IsSpelled(c) {
			a.plan.Time.InText, a.plan.Time.Defaults, d.Clock = true, true, catalog.NoClock
		}
		s.fired = true
		a.depend(s, d, false)
	}
}

// triggers adds the triggers that may fire, and says whether one of them can change the new row.
func (a *analysis) triggers(s scope, r *catalog.Relation, events catalog.Event, columns []string) (rewrites bool) {
	s.fired = true
	for _, t := range r.Triggers {
		fired := t.Events & events
		if fired == 0 || fired == catalog.Update && t.Columns != nil && !sets(columns, t.Columns) {
			continue
		}
		rewrites = rewrites || t.Row && t.Before
		if a.depend(s, t.When, false); a.hands(s, t) {
			add(&a.plan.Handed, Trigger{r, t})
			continue
		}
		outer := a.firing
		a.firing = r
		a.function(s, t.Function)
		a.firing = outer
		a.xmin.dynamic = append(a.xmin.dynamic, t.Arguments)
		if !t.Before && !t.Instead && !t.Deferrable {
			a.plan.AfterTriggers = append(a.plan.AfterTriggers, Trigger{r, t})
		} else if t.Before && t.Row {
			a.plan.BeforeTriggers = append(a.plan.BeforeTriggers, Trigger{r, t})
		}
	}
	return rewrites
}

// sets says whether an update of the named columns can change one of these.
func sets(names []string, columns []*catalog.Column) bool {
	return names == nil || slices.ContainsFunc(columns, func(c *catalog.Column) bool {
		return c.Generated || slices.Contains(names, c.Name)
	})
}

func (a *analysis) foreignKeys(s scope, r *catalog.Relation, events catalog.Event, columns []string) {
	updates := events&catalog.Update != 0
	for _, k := range r.ForeignKeys {
		if events&catalog.Insert != 0 || updates && sets(columns, k.ChildColumns) {
			a.plan.Notes = a.plan.Notes || k.StandIn
			add(&a.plan.Keys, k)
		}
		if k.StandIn && updates && !k.Validated && !slices.Contains(a.plan.Unproven, k) {
			a.plan.Unproven = append(a.plan.Unproven, k)
		}
	}
	for _, k := range r.ReferencedBy {
		if events&catalog.Delete != 0 {
			a.act(s, k, k.OnDelete, catalog.Delete)
		}
		if updates && sets(columns, k.ParentColumns) {
			a.act(s, k, k.OnUpdate, catalog.Update)
		}
	}
}

// act adds what a foreign key does to its children when their parent is deleted or changes its key.
func (a *analysis) act(s scope, k *catalog.ForeignKey, action catalog.Action, event catalog.Event) {
	if add(&a.plan.Keys, k); k.StandIn {
		a.plan.Notes = true
		a.timeInCascade(s, k, action, event)
	} else {
		a.actNatively(s, k, action, event)
	}
}

func (a *analysis) actNatively(s scope, k *catalog.ForeignKey, action catalog.Action, event catalog.Event) {
	s.acting = true
	switch {
	case action == catalog.NoAction || action == catalog.Restrict:
	case action == catalog.Cascade && event == catalog.Delete:
		a.write(s, k.Child, catalog.Delete, nil)
	default:
		var columns []string
		for _, c := range k.ChildColumns {
			columns = append(columns, c.Name)
		}
		a.write(s, k.Child, catalog.Update, columns)
		for _, c := range k.ChildColumns {
			if s.fired = true; action == catalog.SetDefault && c.Default != nil {
				a.depend(s, *c.Default, false)
			}
		}
	}
}

// truncate follows foreign keys with stand-ins too, because TRUNCATE goes by the constraint and not its triggers.
func (a *analysis) truncate(s scope, r *catalog.Relation, n *pg.TruncateStmt) {
	if r == nil || !r.HasRows() || !a.first(r, "truncate") {
		return
	}
	if r.System {
		a.plan.SystemCatalog = true
		return
	}
	add(&a.plan.Writes, r.Root)
	a.plan.SessionState = a.plan.SessionState || a.isReference(r)
	a.triggers(s, r, catalog.Truncate, nil)
	if n.RestartSeqs {
		for _, c := range r.Columns {
			if c.Default != nil {
				a.depend(s, catalog.Dependencies{Sequences: c.Default.Sequences}, false)
			}
		}
	}
	for _, child := range r.Children {
		a.truncate(s, child, n)
	}
	if n.Behavior == pg.DropBehavior_DROP_CASCADE {
		for _, k := range slices.Concat(r.ReferencedBy, r.Root.ReferencedBy) {
			a.truncate(s, k.Child, n)
		}
	}
}

func (a *analysis) lockStmt(s scope, n *pg.LockStmt) {
	p := a.plan
	for _, name := range n.Relations {
		a.lockTable(a.resolve(s, name.GetRangeVar()))
	}
	p.State.TriesLocks = p.State.TriesLocks || n.Nowait
	const shareMode, exclusiveMode = 5, 7
	if n.Mode >= shareMode {
		p.Disturbs = slices.Concat(p.Disturbs, p.Locks)
	}
	for i := 0; i < len(p.Locks) && n.Mode >= exclusiveMode; i++ {
		a.exclude(Exclusion{Table: p.Locks[i], Whole: true})
	}
}

func (a *analysis) lockTable(r *catalog.Relation) {
	if r == nil || !a.first(r, "lock") {
		return
	}
	if r.System {
		a.plan.SystemCatalog = true
		return
	}
	if r.HasRows() {
		add(&a.plan.Locks, r.Root)
	}
	if r.Kind == catalog.View {
		for _, base := range slices.Concat(r.Query.Reads, r.Query.Locks) {
			a.lockTable(base)
		}
	}
	for _, child := range r.Children {
		a.lockTable(child)
	}
}
