package router

import (
	"errors"
	"slices"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/store/pool"
)

// PostgreSQL starts the timer of transaction_timeout when a transaction begins, or when it gives the setting a value while the
// timer is off. Another value does not move it. The transaction's end, any error and the value 0 stop it.
//
// The router keeps such a timer for the whole transaction. Each store has one too, which starts no sooner, and which alone
// counts while a statement starts and stops timers out of the router's sight.

const transactionTimeout = "transaction_timeout"

func (s *sessionState) startTimer() {
	if limit := s.env.timeouts.transaction; limit > 0 {
		s.tx.deadline = time.Now().Add(limit)
	}
}

// timeLeft returns how long the transaction, or the one that is about to begin, may still take, or 0 if there is no limit.
func (s *sessionState) timeLeft() time.Duration {
	switch {
	case s.tx.state == noTransaction:
		return s.env.timeouts.transaction
	case s.tx.deadline.IsZero():
		return 0
	}
	return max(time.Until(s.tx.deadline), 1)
}

func setsTimeout(r *request) bool {
	return r.Kind == analyze.Set && r.Name == transactionTimeout || slices.Contains(r.Settings, transactionTimeout)
}

// runsTransactions says whether a statement that is sent by itself may be made of several transactions.
func runsTransactions(r *request) bool {
	return r.alone && (r.Commits || r.NoTransaction || r.Kind == analyze.Maintenance)
}

// leavesTimingToStore comes before a statement.
func (s *sessionState) leavesTimingToStore(r *request) bool {
	if setsTimeout(r) || r.State.Retimes {
		_, s.tx.timed = s.defaults.Value(transactionTimeout)
		return r.Kind != analyze.Set
	}
	return s.tx.state == noTransaction && runsTransactions(r)
}

// retime follows a statement that has succeeded, and was sent under the settings before.
func (s *sessionState) retime(r *request, before *env) error {
	tx := &s.tx
	switch was, is := before.timeouts.transaction, s.env.timeouts.transaction; {
	case tx.state == noTransaction || endsFailure(r.Kind):
	case runsTransactions(r):
		tx.deadline = time.Time{}
	case is > 0 && (r.State.Retimes || tx.deadline.IsZero() && (is != was || setsTimeout(r))):
		s.startTimer()
	case is == 0 && was > 0:
		tx.deadline = time.Time{}
		for _, p := range tx.Begun() { // their timers cannot wait for their next statements
			if _, err := tx.Exec(p); err != nil {
				return err
			}
		}
	}
	return nil
}

// noticeTimeout kills the session if a store's timer has ended one of its connections.
func (s *sessionState) noticeTimeout(conn *pool.Conn) {
	lost, ok := errors.AsType[*wire.LostError](conn.Lost())
	if ok && lost.Code == sqlstate.TransactionTimeout && (s.tx.timed || s.env.timeouts.transaction > 0) {
		s.kill(errLongTransaction)
	}
}
