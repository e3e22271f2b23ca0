package exec

import (
	"cmp"
	"slices"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// No guard sees a sequence, a large object, LOCK or COPY TO. So where a statement may use what it does not name, its
// store counts those uses before and after it, in the same pipeline, and refuses any of what is another store's.

var resetCounts = wire.Query{SQL: `SELECT pg_catalog.pg_stat_force_next_flush()`}

// hidesUses is also true of a later fetch from such a statement's cursor.
func (x *Executor) hidesUses(p *txn.Participant, r *state.Request) bool {
	return len(x.Tx.View.Seeded) > 1 && !r.NoTransaction && (r.Opaque || r.HiddenDDL || r.Kind == analyze.Fetch && x.conns.Of(p).ranOpaque)
}

// locksOf spares code that only fills in a template the cost of counting.
func (x *Executor) locksOf(r *state.Request) state.Locks {
	switch {
	case r.HiddenLock || state.Passes(r, analyze.QuotesLock):
		return state.AllLocks
	case r.State.FreeSQL || r.State.ComputesSQL || r.Kind == analyze.Fetch || x.Tx.View.Catalog.LocksTables:
		return state.StrongLocks
	}
	return state.NoLocks
}

// refuseUncountedLocks comes before a procedure that commits, which drops its locks before they can be counted. It goes by the names in sight.
func (x *Executor) refuseUncountedLocks(r *state.Request) error {
	if !r.Commits || !r.Alone || !r.HiddenLock && !state.Passes(r, analyze.QuotesLock) {
		return nil
	}
	cat, texts := x.Tx.View.Catalog, analyze.Strings(r.Query.SQL)
	for _, value := range r.Query.Params {
		texts = append(texts, "'"+string(value)+"'")
	}
	values := texts
	if r.Kind == analyze.Do { // its string is its code
		values = nil
	}
	tables := analyze.QuotedLockTargets(cat, slices.Concat(texts, x.storedStrings(r)), values)
	if len(tables) == 0 {
		return nil
	}
	home, err := x.MainHome(r)
	if err != nil {
		return err
	}
	for _, table := range tables {
		if !slices.ContainsFunc(tables, func(namesake *catalog.Relation) bool {
			return namesake.Name == table.Name && cmp.Or(x.Tx.View.Place(namesake.Group).Store, home) == home
		}) {
			e := unsupported.Unseen.Errorf("a procedure that commits in store %s cannot LOCK %s by dynamic SQL, since another store owns it", home.Name, table)
			e.Hint = "Write the LOCK without EXECUTE."
			return e
		}
	}
	return nil
}

// storedStrings returns those of the functions that a statement calls.
func (x *Executor) storedStrings(r *state.Request) (texts []string) {
	for _, name := range r.Stored {
		for _, f := range x.Tx.View.Catalog.FunctionsNamed(name) {
			texts = append(texts, analyze.Strings(f.Source)...)
		}
	}
	return texts
}

// lateLocks is locksOf for deferred triggers.
func (x *Executor) lateLocks(p *txn.Participant) state.Locks {
	if x.conns.Of(p).ranOpaque {
		return state.AllLocks
	}
	return state.NoLocks
}

func (x *Executor) noteNotifies(p *txn.Participant, r *state.Request) {
	switch {
	case r.Notifies || state.Passes(r, analyze.QuotesNotify):
		p.MustDecide, *x.Tx.Notifies.Of(p) = true, true // or its commit would leave no receipt, and might be repeated
	case r.Time.Dynamic() && x.Tx.View.Catalog.Notifies: // its dynamic SQL may call that function
		*x.Tx.Notifies.Of(p) = true
	case r.Opaque && p.Store.Index != 0:
		*x.Tx.Obscure.Of(p) = true
	}
}

// queueBeforeUses goes ahead of a statement.
func (x *Executor) queueBeforeUses(p *txn.Participant, r *state.Request) {
	x.noteNotifies(p, r)
	x.queueRoundHead(p, r.Plan)
	x.queueBeforeScans(p, r)
	if x.DDL.HidesFromTeams(r) && (!r.Commits || !r.Alone) {
		p.Conn().QueueSilent(new(wire.Text(`SELECT cleave.note_teams($1)`, x.Token())))
	}
	switch {
	case x.hidesUses(p, r) && r.Commits && r.Alone: // the counts must outlast a commit, so they start from nothing
		if !x.conns.Of(p).ranOpaque { // RunSelfCommitting sends this in a pipeline of its own, and nothing may precede the statement in the next
			p.Conn().QueueSilent(&resetCounts)
		}
		x.conns.Of(p).ranOpaque = true
	case x.hidesUses(p, r):
		count := x.CountUses(x.locksOf(r))
		p.Conn().QueueSilent(&count)
		x.conns.Of(p).ranOpaque = true
	default:
		x.queueReadCounts(p, r)
	}
	if r.Kind == analyze.CopyOut && r.Inner == 0 && len(r.Reads) > 0 && (r.Reads[0].Group != 0 || len(x.Tx.View.Seeded) > 1 || x.Tx.KeepsSnapshot()) {
		tree, _ := r.Tree() // it has been parsed before
		name := tree.GetCopyStmt().GetRelation()
		// This passes the read guard, and takes the lock that keeps a copy from being emptied.
		p.Conn().QueueSilent(&wire.Query{SQL: `SELECT FROM ONLY ` + state.QuotedName(name) + ` LIMIT 0`, Once: true})
	}
	x.queueBeforeObserved(p, r)
}

// queueAfterUses follows it.
func (x *Executor) queueAfterUses(p *txn.Participant, r *state.Request) {
	state.QueueGuardWaitAfter(p, r)
	defer queueAfterObserved(p, r) // so that it follows the deferred triggers
	if x.queueAfterScans(p, r); r.Kind == analyze.CopyIn || !x.hidesUses(p, r) {
		return
	}
	if !p.Begun() && len(r.Writes) > 0 { // it commits in this pipeline
		p.Conn().QueueSilent(new(x.Keys.Enforcer().FireDeferred()))
	}
	if r.State.Resets || r.State.FreeSQL {
		p.HideToken()
	}
	x.withhold(r)
	confirm := x.ConfirmUses()
	p.Conn().QueueSilent(&confirm)
}

// confirmCopy is queueAfterUses for COPY FROM, which ends its pipeline.
func (x *Executor) confirmCopy(r *state.Request) (err error) {
	if r.Kind == analyze.CopyIn && x.hidesUses(r.RanAt, r) {
		_, err = x.Tx.Exec(r.RanAt, x.ConfirmUses())
	}
	if err == nil && r.Kind == analyze.CopyIn {
		err = x.observeCopy(r)
	}
	return err
}
