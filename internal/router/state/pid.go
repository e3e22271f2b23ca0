package state

import (
	"cmp"
	"context"
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/store/pool"
)

// A session's pg_backend_pid() is that of a pinned connection to the first store. Most sessions need none, and go without.

// needsOwnPID says whether a statement's pg_backend_pid() must be the session's for good. One that is only logged need not, as
// long as nothing is known to look it up.
func (s *Session) needsOwnPID(r *Request) bool {
	switch {
	case !r.BackendPID:
		return false
	case len(r.Reads)+len(r.Writes)+len(r.Locks) == 0:
		return !r.SystemCatalog
	}
	_, seen := s.pidUsers.Load(s.Login.User)
	return r.State.KeysByPID || len(r.Writes) > 0 && (seen || cmp.Or(s.Tx.Analyzer, s.Tx.View.Analyzer).KeysByPID())
}

// RefuseLentPID refuses a search by the process id, if the session may have stored another, or another session this one.
func (s *Session) RefuseLentPID(r *Request) error {
	if !r.State.KeysByPID || len(r.Reads)+len(r.Writes) == 0 || !RunsQuery(r) {
		return nil
	}
	s.pidUsers.Store(s.Login.User, true)
	first := s.Tx.Participant(s.Stores.First())
	if err := s.Tx.Connect(first); err != nil || !s.pins.lentPID && !first.Conn().StoredPID {
		return err
	}
	e := sqlstate.Errorf(sqlstate.Unsupported, "rows may have been stored under a pg_backend_pid() that this session has shared with others")
	e.Hint = "Connect again: the router now keeps this user's connections. To be sure of that, begin each session with SELECT pg_backend_pid()."
	return e
}

// Shuns says whether a pooled connection must be closed and not lent, since its user looks rows up by ids, and some may have its own.
func (s *Session) Shuns(conn *pool.Conn) bool {
	if !conn.StoredPID {
		return false
	}
	_, seen := s.pidUsers.Load(s.Login.User)
	return seen
}

// SupplyPID gives the id that the client knows to a statement that may run in another store, and to the stored code there.
func (s *Session) SupplyPID(r *Request) error {
	conn := s.Signalled()
	if conn == nil || r.State.KeysByPID || !RunsQuery(r) || r.Kind == analyze.DDL || len(r.Reads)+len(r.Writes) == 0 || len(s.Tx.View.Seeded) < 2 {
		return nil
	}
	if s.CanTellBuiltIns(r) {
		r.Alone = false
		s.Tx.tell(wire.Text(`SELECT cleave.set_process_id($1, $2)`, s.Token, fmt.Sprint(conn.PID)))
	}
	if !r.BackendPID || r.SystemCatalog || r.Kind < analyze.Select || r.Kind > analyze.Merge {
		return nil
	}
	return s.RewriteTree(r, func(tree *pg.Node) (bool, error) {
		return analyze.ReplaceCalls(tree, func(n *pg.Node) (name, sql string) {
			if _, name = analyze.SplitName(n.GetFuncCall().GetFuncname()); name != "pg_backend_pid" {
				return "", ""
			}
			return name, fmt.Sprintf("'%d'::pg_catalog.int4", conn.PID)
		}), nil
	})
}

// ErrTerminated is what pg_terminate_backend gives.
var ErrTerminated = sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection due to administrator command")

// ErrCanceled is what a cancel request gives.
var ErrCanceled = sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to user request")

// Signalled returns the connection whose process id the client knows, if it knows one.
func (s *Session) Signalled() *pool.Conn {
	if !s.pins.toldPID {
		return nil
	}
	return s.Pinned[s.Stores.First()]
}

// Probe finds out whether the session's process has been ended.
func (s *Session) Probe(conn *pool.Conn) error {
	if _, err := conn.Exec(context.Background()); err != nil {
		return s.Terminated(conn)
	}
	s.KeepAwake(conn)
	return nil
}

// Terminated dooms a session whose process has ended, and returns why.
func (s *Session) Terminated(conn *pool.Conn) error {
	if s.Doomed = ErrTerminated; conn.Primary.Context().Err() != nil {
		s.Doomed = ErrSessionLost(s.Stores.First())
	}
	return s.Doomed
}

// SessionPID is set in every process id that a login tells its client, and in none of a store's.
const SessionPID = 1 << 30
