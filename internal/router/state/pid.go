package state

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/strategy"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A session's pg_backend_pid() is that of a pinned connection to the first store. Most sessions need none, and go without.

// needsOwnPID says whether a statement may show or store its pg_backend_pid(). One that only finds itself in the views does not.
func needsOwnPID(r *Request) bool {
	return r.BackendPID && (len(r.Reads)+len(r.Writes)+len(r.Locks) > 0 || r.Opaque || !r.SystemCatalog)
}

// takePID pins the connection whose id is the session's from now on, whichever store the statement runs in.
func (s *Session) takePID() error {
	first := s.Tx.Participant(s.Stores.First())
	connected := first.Conn() != nil
	if err := s.Tx.Connect(first); err != nil {
		return err
	}
	s.pins.toldPID = true
	only := s.Pinned[first.Store] == nil
	s.pin(first)
	if s.pins.onlyPID = only; !connected {
		s.Tx.Release(first)
	}
	return nil
}

// showPID lets other sessions find this one by its connection's id.
func (s *Session) showPID(conn *pool.Conn) {
	if conn == s.pidConn() && !s.pins.shownPID {
		s.pins.shownPID = true
		conn.QueueSilent(new(wire.Text(`SELECT cleave.show_session($1, $2)`, RoutersLock, fmt.Sprint(s.PID))))
	}
}

// SupplyPID gives the session's id to a statement that may run in another store, and to the stored code there.
func (s *Session) SupplyPID(r *Request) error {
	if s.notePIDSeen(r); s.pins.lostPID && s.pins.seenPID { // it could tell the two apart
		s.Doomed = ErrSessionLost(s.Stores.First())
		return s.Doomed
	}
	if !s.pins.toldPID && needsOwnPID(r) && RunsQuery(r) && len(r.Reads)+len(r.Writes) > 0 {
		if err := s.takePID(); err != nil {
			return err
		}
	}
	conn := s.pidConn()
	if conn == nil || r.State.KeysByPID || !RunsQuery(r) || r.Kind == analyze.DDL || len(r.Reads)+len(r.Writes) == 0 || len(s.Tx.View.Seeded) < 2 {
		return nil
	}
	if s.CanTellBuiltIns(r) {
		r.Alone = false
		s.Tx.tell(wire.Text(`SELECT cleave.set_process_id($1, $2)`, s.Token(), fmt.Sprint(conn.PID)))
	}
	if !r.BackendPID || r.Kind < analyze.Select || r.Kind > analyze.Merge {
		return nil
	}
	return s.RewriteTree(r, func(tree *pg.Node) (bool, error) {
		own := analyze.SelfLookups(tree)
		return analyze.ReplaceCalls(tree, func(n *pg.Node) (name, sql string) {
			if _, name = analyze.SplitName(n.GetFuncCall().GetFuncname()); name != "pg_backend_pid" || slices.Contains(own, n) {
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
	if !s.pins.seenPID {
		return nil
	}
	return s.pidConn()
}

func (s *Session) notePIDSeen(r *Request) {
	s.pins.seenPID = s.pins.seenPID || needsOwnPID(r) && (r.State.KeysByPID || len(r.Writes) == 0 || !strategy.ReturnsNothing(r.Plan))
}

// outlivesPID lets a session that has only logged its id go on with another after a failover, as if it had connected again.
func (s *Session) outlivesPID(at *store.Store, conn *pool.Conn) bool {
	lost, _ := errors.AsType[*wire.LostError](conn.Lost())
	terminated := lost != nil && lost.Code == sqlstate.AdminShutdown && !strings.Contains(lost.Cause, "postmaster") && conn.Primary.Context().Err() == nil
	if at.Index != 0 || !s.pins.onlyPID || s.pins.seenPID || terminated {
		return false
	}
	if s.Tx.State == NoTransaction { // an open one fails as any other would
		s.Tx.GiveBack(conn)
		delete(s.Pinned, at)
		s.pins.toldPID, s.pins.shownPID, s.pins.onlyPID, s.pins.lostPID = false, false, false, true
	}
	return true
}

func (s *Session) pidConn() *pool.Conn {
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
