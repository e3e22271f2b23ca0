package router

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// foreignKeys is a transaction's record of what the stand-ins have asked it to check.
type foreignKeys struct {
	enforcer *foreignkey.Enforcer // nil until it is needed
	checked  bool                 // a check has gone to a store since afterKeyChecks
	late     bool                 // a deferred trigger may write a key as the transaction commits
	catches  bool                 // and may have a handler for its violation
}

func (s *session) enforcer() *foreignkey.Enforcer {
	keys := &s.tx.keys
	if keys.enforcer == nil {
		keys.enforcer = foreignkey.NewEnforcer(keyTx{s}, s.prober)
	}
	return keys.enforcer
}

func (s *session) noteKey(n *pgconn.Notice) { s.enforcer().Note(n) }

// noteKeys takes the notes that came with the router's own queries, which can fire deferred triggers.
func (s *session) noteKeys(results []wire.Result) {
	for _, r := range results {
		for _, n := range r.Notices {
			if n.Code == sqlstate.KeyNote {
				s.noteKey(n)
			}
		}
	}
}

// forgetParents follows whatever takes rows or locks away without a note.
func (s *session) forgetParents() {
	if e := s.tx.keys.enforcer; e != nil {
		e.Forget()
	}
}

// mayNote says whether a statement must stay uncommitted until the router has seen its notes. The stores hear of a
// new stand-in with the session's view, which may be newer than the statement's plan.
func (s *session) mayNote(r *request) bool {
	return r.Notes || r.MayWrite && (len(r.Writes) == 0 && r.Opaque || len(r.Writes) > 0 && s.isStale(r.Writes[0]))
}

// checkKeysAfter follows each statement, before its tag goes to the client.
func (s *session) checkKeysAfter(r *request) error {
	if r.Hold && r.Notes {
		return sqlstate.Errorf(sqlstate.Unsupported, "a cursor WITH HOLD cannot write a table that has a foreign key to or from another store")
	}
	if r.Kind == analyze.Truncate || r.Opaque && r.MayWrite {
		s.forgetParents()
	}
	s.watchLateWrites(r.Plan)
	if s.tx.keys.enforcer != nil || r.HiddenTiming {
		if err := s.enforcer().Ran(s.tx.Context(), r.Plan); err != nil {
			return err
		}
	}
	return s.checkKeys()
}

// withoutRows takes back what a write has returned since start, if its keys have failed it. PostgreSQL checks them first.
func (s *session) withoutRows(r *request, start reply.Mark, err error) error {
	if err != nil && r.Kind >= analyze.Insert && r.Kind <= analyze.Merge {
		s.out.RetractRows(start)
	}
	return err
}

// explainViolation follows a statement that has failed, perhaps only because a cascade to another store had yet to run.
func (s *session) explainViolation(r *request, err error) error {
	if e := s.tx.keys.enforcer; e != nil && r.Notes {
		err = e.OrphanBefore(s.tx.Context(), err)
	}
	if !r.Notes || len(r.Changes) == 0 {
		return err
	}
	return s.enforcer().Failed(r.Plan, err)
}

func (s *session) watchLateWrites(plan *analyze.Plan) {
	tables := plan.Writes
	if plan.Opaque {
		tables = s.tx.View.Catalog.Relations
	}
	s.tx.keys.late = s.tx.keys.late || plan.Notes && slices.ContainsFunc(tables, hasDeferrableTrigger)
	s.tx.keys.catches = s.tx.keys.catches || s.tx.keys.late && plan.Catches
}

func hasDeferrableTrigger(rel *catalog.Relation) bool {
	return slices.ContainsFunc(rel.Triggers, func(t *catalog.Trigger) bool { return t.Deferrable }) ||
		slices.ContainsFunc(rel.Children, hasDeferrableTrigger)
}

func (s *session) checkKeys() error {
	if e := s.tx.keys.enforcer; e != nil && e.Pending() {
		return s.afterKeyChecks(e.AfterStatement(s.tx.Context()))
	}
	return nil
}

// isStale says whether a table comes from an older catalog than the one that the stores are told of.
func (s *session) isStale(table *catalog.Relation) bool {
	return s.tx.View.Catalog.Relation(table.OID) != table
}

// checkKeysToCommit comes before any participant is prepared or committed.
func (s *session) checkKeysToCommit() error {
	if err := s.confirmLateUses(); err != nil {
		return err
	}
	if err := s.checkKeys(); err != nil {
		return err
	}
	if s.tx.keys.late {
		if err := s.runEverywhere(logged{query: wire.Query{SQL: "SET CONSTRAINTS ALL IMMEDIATE"}}); err != nil {
			return err
		}
		if err := s.enforcer().Ran(s.tx.Context(), &analyze.Plan{Catches: s.tx.keys.catches}); err != nil {
			return err
		}
	}
	if e := s.tx.keys.enforcer; e != nil && (e.Pending() || e.Deferred()) {
		return s.afterKeyChecks(e.BeforeCommit(s.tx.Context()))
	}
	return nil
}

// afterKeyChecks notes that a check's outcome tells the client of the rows that it looked at.
func (s *session) afterKeyChecks(err error) error {
	if s.tx.keys.checked {
		s.tx.keys.checked = false
		s.tx.Revealed(nil)
	}
	if sqlstate.Of(err) == sqlstate.StaleEpoch {
		return sqlstate.Errorf(sqlstate.Retry, "a table moved while its foreign key was being checked")
	}
	for _, p := range s.tx.Participants() {
		if err == nil && s.tx.WritesCrossed(p) {
			s.tx.StartBarrier(p)
		}
	}
	return err
}

// constraintsSet follows SET CONSTRAINTS.
func (s *session) constraintsSet(r *request) error {
	tree, err := r.Tree()
	if err != nil {
		return err
	}
	return s.afterKeyChecks(s.enforcer().SetConstraints(s.tx.Context(), tree.GetConstraintsSetStmt(), r.Path))
}

// keyTx is a session's transaction as a foreignkey.Tx.
type keyTx struct{ *session }

func (k keyTx) Catalog() *catalog.Catalog { return cmp.Or(k.tx.OwnCatalog(), k.tx.View.Catalog) }

func (k keyTx) Client() foreignkey.Client {
	return foreignkey.Client{Login: k.login, Settings: k.settings}
}

func (k keyTx) RepeatableRead() bool { return k.tx.KeepsSnapshot() }

func (k keyTx) Owner(_ context.Context, table *catalog.Relation) (*store.Store, error) {
	k.tx.keys.checked = true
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
	k.tx.keys.checked = true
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
		return k.readForKey(p, table, queries)
	}
	p.Locker = true
	enter := txn.EnterQuery(table.Group)
	queries = append([]wire.Query{enter}, queries...)
	if access == foreignkey.Lock {
		return k.tx.Exec(p, queries...)
	}
	return nil, k.cascade(p, table, access, queries)
}

// cascade runs a foreign key's action as if it were a statement of the client's, with all that it can reach.
func (s *session) cascade(p *txn.Participant, table *catalog.Relation, access foreignkey.Access, queries []wire.Query) error {
	if at := s.tx.SerialAt; at != nil && at != p.Store {
		return sqlstate.Errorf(sqlstate.Unsupported, "a SERIALIZABLE transaction cannot cascade from store %s to %s in store %s", at.Name, table, p.Store.Name)
	}
	like, err := s.tx.View.Analyzer.Get(cascadeLike(table, access), s.env.path)
	if err != nil {
		return err
	}
	r := &request{Statement: like[0]}
	homes, err := s.route(r.Plan, nil)
	if err != nil {
		return err
	}
	if len(homes) > 1 {
		return sqlstate.Errorf(sqlstate.Unsupported, "a cascade to %s fires triggers that use both store %s and store %s", table, homes[0].Name, homes[1].Name)
	}
	if err := s.tx.AwaitBarrier(p, r.Plan); err != nil {
		return err
	}
	s.noteUse(p, r)
	s.watchLateWrites(r.Plan)
	if err := s.tx.Open(p); err != nil {
		return err
	}
	s.queueBeforeUses(p, r)
	for i := range queries {
		p.Conn().QueueSilent(&queries[i])
	}
	s.queueAfterUses(p, r)
	if _, err = s.tx.Send(p, &s.relay); err != nil {
		return err
	}
	return s.enforcer().Ran(s.tx.Context(), r.Plan)
}

// cascadeLike returns a statement that can do all that an action on the table can.
func cascadeLike(table *catalog.Relation, access foreignkey.Access) string {
	if access == foreignkey.Delete {
		return "DELETE FROM " + table.Qualified
	}
	var sets []string
	for _, key := range table.ForeignKeys {
		for _, c := range key.ChildColumns {
			sets = append(sets, c.Quoted+" = DEFAULT")
		}
	}
	return "UPDATE " + table.Qualified + " SET " + strings.Join(sets, ", ")
}
