package front

import (
	"slices"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// To PostgreSQL, the Parse or the Bind of a query is a transaction's first query, though nothing runs. It takes the snapshot, and
// the isolation level can no longer change.

// countAsQuery does that, unless the statement is about to run or the transaction to end.
func (s *session) countAsQuery(st *statement) error {
	tx := &s.Tx
	if st.Plan == nil || !state.IsAnalysed(st.Plan) && st.Inner != analyze.Execute || tx.Queried {
		return nil
	}
	keepsSnapshot := s.Env.Isolation == txn.RepeatableRead || s.Env.Isolation == txn.Serializable
	mustBeAlone := st.Commits || st.Kind == analyze.Declare && !st.Hold                         // to commit, or to be refused for want of a block
	if tx.State == state.NoTransaction && (!keepsSnapshot || mustBeAlone || s.onlyPrepares()) { // see beginningNothing
		return nil
	}
	s.BeginImplicit()
	if !tx.KeepsSnapshot() {
		tx.Queried = true
		return nil
	}
	tx.SurveyOwners()
	return tx.TakeSnapshot(st.Plan, s.likelyStore(st))
}

// snapshotForUtility does the same for CLOSE, DEALLOCATE and an EXECUTE of nothing, which take a snapshot although they read nothing.
func (s *session) snapshotForUtility(r *state.Request) error {
	tx := &s.Tx
	if tx.Queried || tx.State == state.NoTransaction || r.Alone || !tx.KeepsSnapshot() {
		return nil
	}
	at := s.Tracker.AnyStore()
	if holders := s.cursorHolders(); r.Kind == analyze.CloseCursor && len(holders) > 0 {
		at = holders[0].Store
	}
	tx.SurveyOwners()
	return tx.TakeSnapshot(r.Plan, at)
}

// isBoundNext says whether the client's next message, but for a Describe, is a statement's Bind.
func (s *session) isBoundNext(st *statement) bool {
	kind, start, _ := s.in.Peek() // the next read reports any error
	body := wire.Fields{Rest: start}
	if kind == 'D' {
		unread := wire.Fields{Rest: s.in.Unread()}
		unread.Message()
		kind, body = unread.Message()
	}
	body.Name() // the portal's
	return kind == 'B' && string(body.Name()) == st.name
}

// onlyPrepares says whether the client has sent a Sync, with nothing ahead of it that runs a statement.
func (s *session) onlyPrepares() bool {
	for unread := (wire.Fields{Rest: s.in.Unread()}); ; {
		if kind, _ := unread.Message(); !slices.Contains([]byte("PBDCH"), kind) {
			return kind == 'S'
		}
	}
}

func (s *session) likelyStore(st *statement) *store.Store {
	for _, rel := range slices.Concat(st.Writes, st.Reads) {
		if owner := s.Tx.View.Place(rel.Root.Group).Store; owner != nil {
			return owner
		}
	}
	return s.Tracker.AnyStore()
}
