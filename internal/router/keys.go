package router

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// foreignKeys enforces the keys between stores for a session's transactions.
type foreignKeys struct {
	*sessionState
	keyChecks

	prober   *foreignkey.Prober
	executor actor
}

// actor runs what a key asks of the store at its other end.
type actor interface {
	// cascade runs a key's action on a table.
	cascade(p *txn.Participant, table *catalog.Relation, access foreignkey.Access, queries []wire.Query) error
	// readForKey runs queries that read a table, wherever that is by then.
	readForKey(p *txn.Participant, table *catalog.Relation, queries []wire.Query) ([]wire.Result, error)
}

// newForeignKeys returns a session's.
func newForeignKeys(s *sessionState, prober *foreignkey.Prober, x actor) *foreignKeys {
	return &foreignKeys{sessionState: s, prober: prober, executor: x}
}

// dropped keeps the notes, which the statement that runs again abandons.
func (*foreignKeys) dropped(*txn.Participant) {}

// end implements state.Part.
func (k *foreignKeys) end(bool) { k.keyChecks = keyChecks{} }

// hasPending says whether a note waits for its check.
func (k *foreignKeys) hasPending() bool { return k.active != nil && k.active.Pending() }

// hasDeferred says whether one waits for the commit.
func (k *foreignKeys) hasDeferred() bool { return k.active != nil && k.active.Deferred() }

// checksLate says whether the commit will check keys, which must find all of the transaction's rows.
func (k *foreignKeys) checksLate() bool { return k.late || k.hasDeferred() }

// firedLate follows deferred triggers that have been fired ahead of the commit.
func (k *foreignKeys) firedLate() error {
	if k.active == nil {
		return nil
	}
	return k.active.Ran(k.tx.Context(), &analyze.Plan{Catches: k.catches})
}

// peek starts to look for a parent outside the transaction.
func (k *foreignKeys) peek(at *store.Store, key *catalog.ForeignKey, values []string) func() bool {
	return k.prober.Peek(k.tx.Context(), keyTx{k}.Client(), at, key, values)
}

// keyChecks is a transaction's record of what the stand-ins have asked it to check.
type keyChecks struct {
	active  *foreignkey.Enforcer // nil until it is needed
	checked bool                 // a check has gone to a store since afterKeyChecks
	late    bool                 // a deferred trigger may write a key as the transaction commits
	catches bool                 // and may have a handler for its violation
}

func (k *foreignKeys) enforcer() *foreignkey.Enforcer {
	if k.active == nil {
		k.active = foreignkey.NewEnforcer(keyTx{k}, k.prober)
	}
	return k.active
}

func (k *foreignKeys) noteKey(n *pgconn.Notice) { k.enforcer().Note(n) }

// noteKeys takes the notes that came with the router's own queries, which can fire deferred triggers.
func (k *foreignKeys) noteKeys(results []wire.Result) {
	for _, r := range results {
		for _, n := range r.Notices {
			if n.Code == sqlstate.KeyNote {
				k.noteKey(n)
			}
		}
	}
}

// forgetParents follows whatever takes rows or locks away without a note.
func (k *foreignKeys) forgetParents() {
	if e := k.active; e != nil {
		e.Forget()
	}
}

// checkKeysAfter follows each statement, before its tag goes to the client.
func (k *foreignKeys) checkKeysAfter(r *request) error {
	if r.Hold && r.Notes {
		return sqlstate.Errorf(sqlstate.Unsupported, "a cursor WITH HOLD cannot write a table that has a foreign key to or from another store")
	}
	if r.Kind == analyze.Truncate || r.Opaque && r.MayWrite || slices.ContainsFunc(r.Changes, namesParents) {
		k.forgetParents()
	}
	if r.Kind == analyze.Truncate && k.active != nil {
		tree, _ := r.Tree() // it has been parsed before
		if err := k.active.RequireNonePendingFor(tree, r.Path, r.Writes...); err != nil {
			return err
		}
	}
	r.checksKeys = true
	k.watchLateWrites(r.Plan)
	if k.active != nil || r.HiddenTiming {
		if err := k.enforcer().Ran(k.tx.Context(), r.Plan); err != nil {
			return err
		}
	}
	return k.checkKeys()
}

// namesParents says whether a change deletes parents or sets their keys, which leaves no note if triggers are switched off.
func namesParents(change analyze.Change) bool {
	return slices.ContainsFunc(change.Table.ReferencedBy, func(key *catalog.ForeignKey) bool {
		sets := func(c *catalog.Column) bool { return slices.Contains(change.Columns, c) }
		return key.StandIn && (change.Deleted || len(change.Columns) < len(change.Table.Columns) && slices.ContainsFunc(key.ParentColumns, sets))
	})
}

// withoutRows takes back what a write has returned since start, if its keys have failed it. PostgreSQL checks them first.
func (k *foreignKeys) withoutRows(r *request, start reply.Mark, err error) error {
	if err != nil && r.Kind >= analyze.Insert && r.Kind <= analyze.Merge {
		k.out.RetractRows(start)
	}
	return err
}

// explainViolation follows a statement that has failed, perhaps only because a cascade to another store had yet to run.
func (k *foreignKeys) explainViolation(r *request, err error) error {
	if e := k.active; e != nil && r.Notes {
		err = e.OrphanBefore(k.tx.Context(), err)
	}
	if !r.Notes || len(r.Changes) == 0 {
		return err
	}
	return k.enforcer().Failed(r.Plan, err)
}

func (k *foreignKeys) watchLateWrites(plan *analyze.Plan) {
	tables := plan.Writes
	if plan.Opaque {
		tables = k.tx.View.Catalog.Relations
	}
	k.late = k.late || plan.Notes && slices.ContainsFunc(tables, strategy.HasDeferrableTrigger)
	k.catches = k.catches || k.late && plan.Catches
}

func (k *foreignKeys) checkKeys() error {
	if e := k.active; e != nil && e.Pending() {
		return k.afterKeyChecks(e.AfterStatement(k.tx.Context()))
	}
	return nil
}

// checkKeysToCommit comes before any participant is prepared or committed.
func (k *foreignKeys) checkKeysToCommit() error {
	if err := k.checkKeys(); err != nil {
		return err
	}
	if k.late {
		if err := k.runEverywhere(logged{query: wire.Query{SQL: "SET CONSTRAINTS ALL IMMEDIATE"}}); err != nil {
			return err
		}
		if err := k.enforcer().Ran(k.tx.Context(), &analyze.Plan{Catches: k.catches}); err != nil {
			return err
		}
	}
	if e := k.active; e != nil && (e.Pending() || e.Deferred()) {
		return k.afterKeyChecks(e.BeforeCommit(k.tx.Context()))
	}
	return nil
}

// afterKeyChecks notes that a check's outcome tells the client of the rows that it looked at.
func (k *foreignKeys) afterKeyChecks(err error) error {
	if k.checked {
		k.checked = false
		k.tx.Revealed(nil)
	}
	if sqlstate.Of(err) == sqlstate.StaleEpoch {
		return sqlstate.Errorf(sqlstate.Retry, "a table moved while its foreign key was being checked")
	}
	for _, p := range k.tx.Participants() {
		if err == nil && k.tx.WritesCrossed(p) {
			k.tx.StartBarrier(p)
		}
	}
	return err
}

// constraintsSet follows SET CONSTRAINTS.
func (k *foreignKeys) constraintsSet(r *request) error {
	tree, err := r.Tree()
	if err != nil {
		return err
	}
	return k.afterKeyChecks(k.enforcer().SetConstraints(k.tx.Context(), tree.GetConstraintsSetStmt(), r.Path))
}

// keyTx is a session's transaction as a foreignkey.Tx.
type keyTx struct{ *foreignKeys }

func (k keyTx) Catalog() *catalog.Catalog { return cmp.Or(k.tx.OwnCatalog(), k.tx.View.Catalog) }

func (k keyTx) Client() foreignkey.Client {
	return foreignkey.Client{Login: k.login, Settings: k.settings}
}

func (k keyTx) RepeatableRead() bool { return k.tx.KeepsSnapshot() }

func (k keyTx) Owner(_ context.Context, table *catalog.Relation) (*store.Store, error) {
	k.checked = true
	return k.tx.Locate(table, false)
}

func (k keyTx) Wrote(at *store.Store) bool {
	return slices.ContainsFunc(k.tx.Participants(), func(p *txn.Participant) bool { return p.Store == at && p.Writer })
}

func (k keyTx) Routine(f *catalog.Function) *analyze.Plan {
	return k.tx.View.Analyzer.Routine(f, k.env.path)
}

func (k keyTx) Barrier(ctx context.Context, at *store.Store, table *catalog.Relation) error {
	return k.tx.AwaitBarrierAt(ctx, at, []string{table.Root.Qualified})
}

func (k keyTx) Exec(ctx context.Context, table *catalog.Relation, access foreignkey.Access, queries ...wire.Query) ([]wire.Result, error) {
	k.checked = true
	at, err := k.tx.Locate(table, access != foreignkey.Read)
	if err != nil {
		return nil, err
	}
	p := k.tx.Participant(at)
	if k.RepeatableRead() && !p.Begun() { // its one snapshot is about to be taken
		if err := k.Barrier(ctx, at, table); err != nil {
			return nil, err
		}
	}
	if access == foreignkey.Read {
		guards := k.tx.ReadGuards(p, []*catalog.Relation{table})
		results, err := k.executor.readForKey(p, table, append(guards, queries...))
		return results[min(len(guards), len(results)):], err
	}
	p.Locker = true
	enter := txn.EnterQuery(table.Group)
	queries = append([]wire.Query{enter}, queries...)
	if access == foreignkey.Lock {
		return k.tx.Exec(p, queries...)
	}
	return nil, k.executor.cascade(p, table, access, queries)
}

func (k *foreignKeys) useOwnCatalog() error {
	own, err := k.catalogInTransaction()
	if err != nil {
		return err
	}
	k.tx.UseCatalog(own)
	k.late = true // the plans of its statements do not know the new keys
	return nil
}

// rolledBackTo follows a rollback to a savepoint, which may have undone changes to keys.
func (k *foreignKeys) rolledBackTo(name string) error {
	if k.enforcer().RollbackTo(name); k.tx.OwnCatalog() == nil {
		return nil
	}
	return k.useOwnCatalog()
}
