package state

import (
	"regexp"
	"slices"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// A session's advisory lock is on its connection to the first store, and goes with that store's primary. Work in another
// store would outlive it, and could commit after the lock's next holder has begun. So that connection takes part in the
// commit. As the decider, it commits only if it still has the lock. If another participant must decide, it is prepared with a
// guard, which a failover keeps, and no statement that takes an advisory lock is answered while there is a guard.

var (
	guardQuery       = wire.Query{SQL: `SELECT cleave.guard_locks()`}
	awaitGuardsQuery = wire.Query{SQL: `SELECT cleave.await_guards()`}
)

// outlivesLocks says whether a participant could commit after the session has lost its advisory locks.
func (s *Session) outlivesLocks(p *txn.Participant) bool {
	return s.pins.locked && p.Writer && p.Store.Index != 0
}

// GuardLocks comes before a commit.
func (s *Session) GuardLocks() error {
	tx := &s.Tx
	if !slices.ContainsFunc(tx.Participants(), func(p *txn.Participant) bool { return p.Begun() && s.outlivesLocks(p) }) {
		return nil
	}
	p := tx.Participant(s.Stores.First())
	decides := !slices.ContainsFunc(tx.Participants(), func(other *txn.Participant) bool { return other != p && other.CannotPrepare() })
	if s.MayEndReadOnly() {
		readOnly, hasID, err := tx.AskMode(slices.DeleteFunc(tx.Begun(), func(p *txn.Participant) bool { return !s.outlivesLocks(p) }))
		if err != nil || !hasID {
			return err
		}
		decides = decides && !readOnly
	}
	var queries []wire.Query
	if !decides {
		queries = append(queries, guardQuery)
	}
	_, err := tx.Exec(p, queries...)
	p.Locker, p.MustDecide = true, p.MustDecide || decides
	return err
}

// QueueGuardWait goes ahead of a statement.
func (s *Session) QueueGuardWait(p *txn.Participant, r *Request) {
	if r.Advisory && !p.Conn().PastGuards {
		p.Conn().QueueSilent(&awaitGuardsQuery)
	}
}

// QueueGuardWaitAfter follows a statement, which may have been given a lock the moment that its holder was ended.
func QueueGuardWaitAfter(p *txn.Participant, r *Request) {
	if r.Advisory && r.Kind != analyze.CopyIn {
		p.Conn().QueueSilent(&awaitGuardsQuery)
	}
}

// RefuseUnguarded comes before a statement that commits by itself.
func (s *Session) RefuseUnguarded(r *Request) error {
	if !s.pins.locked || !r.Commits || !r.Alone || !r.MayWrite {
		return nil
	}
	home, err := s.MainHome(r)
	if err != nil || home.Index == 0 {
		return err
	}
	e := unsupported.AdvisoryLock.Errorf("a procedure would commit in store %s, where the session's advisory lock cannot protect it", home.Name)
	e.Hint = "Send each COMMIT from the client, or release the lock first."
	return e
}

var unlocksAll = regexp.MustCompile(`(?i)^\s*select\s+(pg_catalog\s*\.\s*)?pg_advisory_unlock_all\s*\(\s*\)\s*$`)

// UnlocksAll is true of the statement with which many pools reset a connection.
func UnlocksAll(p *analyze.Plan) bool {
	return p.Advisory && p.Stored == nil && unlocksAll.MatchString(p.Shape)
}

// SpareUnlocking leaves that call out for a session that can hold no such lock. It would release the router's own, which costs the connection.
func (s *Session) SpareUnlocking(r *Request) error {
	if len(s.Pinned) > 0 || s.Tx.BegunAt(s.Stores.First()) {
		return nil
	}
	q := r.Query
	q.SQL = `SELECT pg_catalog.pg_sleep(0) AS pg_advisory_unlock_all`
	return s.Rewrite(r, q)
}
