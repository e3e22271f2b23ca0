package state

import (
	"strconv"
	"strings"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store/pool"
)

// Timeouts are a session's settings. Zero is no limit.
type Timeouts struct{ Statement, IdleInTransaction, Idle, Lock, Transaction, ClientCheck time.Duration }

// UnlessLonger returns a timeout, or 0 if PostgreSQL ignores it because transaction_timeout is no longer.
func (t Timeouts) UnlessLonger(limit time.Duration) time.Duration {
	if t.Transaction > 0 && limit >= t.Transaction {
		return 0
	}
	return limit
}

// LimitFor returns how long the router lets a statement run, or 0 if it sets no limit.
func (s *Session) LimitFor(r *Request) time.Duration {
	if r.Kind == analyze.Commit {
		return 0
	}
	if s.leavesTimingToStore(r) {
		return s.Env.Timeouts.UnlessLonger(s.Env.Timeouts.Statement)
	}
	return s.StatementLimit()
}

// The errors of the timeouts, and the units that those are given in.
var (
	errStatementTimeout = sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to statement timeout")
	ErrIdleTransaction  = sqlstate.Errorf(sqlstate.IdleTransactionTimeout, "terminating connection due to idle-in-transaction timeout")
	ErrIdleSession      = sqlstate.Errorf(sqlstate.IdleSessionTimeout, "terminating connection due to idle-session timeout")
	ErrLongTransaction  = sqlstate.Errorf(sqlstate.TransactionTimeout, "terminating connection due to transaction timeout")

	TimeUnits = map[string]time.Duration{"ms": time.Millisecond, "s": time.Second, "min": time.Minute, "h": time.Hour, "d": 24 * time.Hour}
)

// ParseTimeout takes a value as SHOW prints it.
func ParseTimeout(shown string) time.Duration {
	unit := strings.TrimLeft(shown, "0123456789")
	n, _ := strconv.Atoi(strings.TrimSuffix(shown, unit))
	return time.Duration(n) * TimeUnits[unit]
}

// Soonest returns the shorter of two limits.
func Soonest(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// StatementLimit returns how long the next statement may take, or 0 if there is no limit.
func (s *Session) StatementLimit() time.Duration {
	return Soonest(s.Env.Timeouts.UnlessLonger(s.Env.Timeouts.Statement), s.TimeLeft())
}

// InterruptAfter times a statement or a commit, until the function that it returns is called. That names the timeout in *err.
func (s *Session) InterruptAfter(limit time.Duration, err *error) (stop func()) {
	done, cause := make(chan struct{}), errStatementTimeout
	if limit != s.Env.Timeouts.UnlessLonger(s.Env.Timeouts.Statement) {
		cause = ErrLongTransaction
	}
	timer := contain.AfterFunc(limit-s.Waited, func() {
		defer close(done)
		s.Tx.Interrupt(cause)
	})
	return func() {
		if timer.Stop() {
			return
		}
		<-done
		switch ended := s.Tx.Outcome == txn.Committed || *err == nil && s.Tx.State == NoTransaction; {
		case cause == ErrLongTransaction && !ended:
			s.Kill(cause)
			*err = cause
		case *err == nil:
			s.Tx.Rearm()
		case sqlstate.Of(s.Tx.Explain(*err)) == sqlstate.Retry:
			*err = cause // a wait of the router's own was cut short
		}
	}
}

// KeepAwake follows a pipeline, and keeps the store from timing the connection's idleness by itself.
func (s *Session) KeepAwake(conn *pool.Conn) {
	if t := s.Env.Timeouts; t.IdleInTransaction > 0 && conn.TxStatus != 'I' || t.Idle > 0 && conn.TxStatus == 'I' {
		conn.Nudge()
	}
}
