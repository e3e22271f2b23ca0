package router

import (
	"strconv"
	"strings"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store/pool"
)

// timeouts are a session's settings. Zero is no limit.
type timeouts struct{ statement, idleInTransaction, idle, lock, transaction, clientCheck time.Duration }

// unlessLonger returns a timeout, or 0 if PostgreSQL ignores it because transaction_timeout is no longer.
func (t timeouts) unlessLonger(limit time.Duration) time.Duration {
	if t.transaction > 0 && limit >= t.transaction {
		return 0
	}
	return limit
}

// limitFor returns how long the router lets a statement run, or 0 if it sets no limit.
func (s *sessionState) limitFor(r *request) time.Duration {
	if r.Kind == analyze.Commit {
		return 0
	}
	if s.leavesTimingToStore(r) {
		return s.env.timeouts.unlessLonger(s.env.timeouts.statement)
	}
	return s.statementLimit()
}

// The errors of the timeouts, and the units that those are given in.
var (
	errStatementTimeout = sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to statement timeout")
	errIdleTransaction  = sqlstate.Errorf(sqlstate.IdleTransactionTimeout, "terminating connection due to idle-in-transaction timeout")
	errIdleSession      = sqlstate.Errorf(sqlstate.IdleSessionTimeout, "terminating connection due to idle-session timeout")
	errLongTransaction  = sqlstate.Errorf(sqlstate.TransactionTimeout, "terminating connection due to transaction timeout")

	timeUnits = map[string]time.Duration{"ms": time.Millisecond, "s": time.Second, "min": time.Minute, "h": time.Hour, "d": 24 * time.Hour}
)

// parseTimeout takes a value as SHOW prints it.
func parseTimeout(shown string) time.Duration {
	unit := strings.TrimLeft(shown, "0123456789")
	n, _ := strconv.Atoi(strings.TrimSuffix(shown, unit))
	return time.Duration(n) * timeUnits[unit]
}

// soonest returns the shorter of two limits.
func soonest(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

func (s *sessionState) statementLimit() time.Duration {
	return soonest(s.env.timeouts.unlessLonger(s.env.timeouts.statement), s.timeLeft())
}

// interruptAfter times a statement or a commit, until the function that it returns is called. That names the timeout in *err.
func (s *sessionState) interruptAfter(limit time.Duration, err *error) (stop func()) {
	done, cause := make(chan struct{}), errStatementTimeout
	if limit != s.env.timeouts.unlessLonger(s.env.timeouts.statement) {
		cause = errLongTransaction
	}
	timer := time.AfterFunc(limit, func() {
		defer close(done)
		s.tx.Interrupt(cause)
	})
	return func() {
		if timer.Stop() {
			return
		}
		<-done
		switch ended := s.tx.Outcome == txn.Committed || *err == nil && s.tx.state == noTransaction; {
		case cause == errLongTransaction && !ended:
			s.kill(cause)
			*err = cause
		case *err == nil:
			s.tx.Rearm()
		case sqlstate.Of(s.tx.Explain(*err)) == sqlstate.Retry:
			*err = cause // a wait of the router's own was cut short
		}
	}
}

// keepAwake follows a pipeline, and keeps the store from timing the connection's idleness by itself.
func (s *sessionState) keepAwake(conn *pool.Conn) {
	if t := s.env.timeouts; t.idleInTransaction > 0 && conn.TxStatus != 'I' || t.idle > 0 && conn.TxStatus == 'I' {
		conn.Nudge()
	}
}
