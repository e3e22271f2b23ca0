package router

import (
	"cmp"
	"context"
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/store/pool"
)

// A session's pg_backend_pid() is that of a pinned connection to the first store. Most sessions need none, and go without.

// needsOwnPID says whether a statement's pg_backend_pid() must be the session's for good. One that is only logged need not, as
// long as nothing is known to look it up.
func (s *sessionState) needsOwnPID(r *request) bool {
	switch {
	case !r.BackendPID:
		return false
	case len(r.Reads)+len(r.Writes)+len(r.Locks) == 0:
		return !r.SystemCatalog
	}
	_, seen := s.pidUsers.Load(s.login.User)
	return r.State.KeysByPID || len(r.Writes) > 0 && (seen || cmp.Or(s.tx.analyzer, s.tx.View.Analyzer).KeysByPID())
}

// refuseLentPID refuses a search by the process id, if the session may have stored another, or another session this one.
func (s *sessionState) refuseLentPID(r *request) error {
	if !r.State.KeysByPID || len(r.Reads)+len(r.Writes) == 0 || !runsQuery(r) {
		return nil
	}
	s.pidUsers.Store(s.login.User, true)
	first := s.tx.Participant(s.stores.First())
	if err := s.tx.Connect(first); err != nil || !s.pins.lentPID && !first.Conn().StoredPID {
		return err
	}
	e := sqlstate.Errorf(sqlstate.Unsupported, "rows may have been stored under a pg_backend_pid() that this session has shared with others")
	e.Hint = "Connect again: the router now keeps this user's connections. To be sure of that, begin each session with SELECT pg_backend_pid()."
	return e
}

// shuns says whether a pooled connection must be closed and not lent, since its user looks rows up by ids, and some may have its own.
func (s *sessionState) shuns(conn *pool.Conn) bool {
	if !conn.StoredPID {
		return false
	}
	_, seen := s.pidUsers.Load(s.login.User)
	return seen
}

// supplyPID writes the id that the client knows into a statement that may run in another store.
func (s *sessionState) supplyPID(r *request) error {
	conn := s.signalled()
	if conn == nil || !r.BackendPID || r.State.KeysByPID || r.SystemCatalog || r.Kind < analyze.Select || r.Kind > analyze.Merge ||
		len(r.Reads)+len(r.Writes) == 0 || len(s.tx.View.Seeded) < 2 {
		return nil
	}
	return s.rewriteTree(r, func(tree *pg.Node) (bool, error) {
		return analyze.ReplaceCalls(tree, func(n *pg.Node) (name, sql string) {
			if _, name = analyze.SplitName(n.GetFuncCall().GetFuncname()); name != "pg_backend_pid" {
				return "", ""
			}
			return name, fmt.Sprintf("'%d'::pg_catalog.int4", conn.PID)
		}), nil
	})
}

var errTerminated = sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection due to administrator command")

var errCanceled = sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to user request")

// signalled returns the connection whose process id the client knows, if it knows one.
func (s *sessionState) signalled() *pool.Conn {
	if !s.pins.toldPID {
		return nil
	}
	return s.pinned[s.stores.First()]
}

// probe finds out whether the session's process has been ended.
func (s *sessionState) probe(conn *pool.Conn) error {
	if _, err := conn.Exec(context.Background()); err != nil {
		return s.terminated(conn)
	}
	s.keepAwake(conn)
	return nil
}

func (s *sessionState) terminated(conn *pool.Conn) error {
	if s.doomed = errTerminated; conn.Primary.Context().Err() != nil {
		s.doomed = errSessionLost(s.stores.First())
	}
	return s.doomed
}

// sessionPID is set in every process id that a login tells its client, and in none of a store's.
const sessionPID = 1 << 30
