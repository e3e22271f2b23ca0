package state

import (
	"cmp"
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

// TransactionTimeout is the setting's name.
const TransactionTimeout = "transaction_timeout"

// StartTimer starts the transaction's, if the session has the timeout.
func (s *Session) StartTimer() {
	if limit := s.Env.Timeouts.Transaction; limit > 0 {
		s.Tx.Deadline, s.Parsing = cmp.Or(s.Parsing, time.Now()).Add(limit), time.Time{}
	}
}

// StopTimers follows an error, which has stopped only its own store's. The rollback that must come gives the setting back, and starts none.
func (s *Session) StopTimers() {
	for _, p := range s.Tx.Begun() {
		if !s.Tx.Deadline.IsZero() && p.Conn().TxStatus == 'T' {
			_, _ = s.Tx.Exec(p, wire.Query{SQL: "SET LOCAL " + TransactionTimeout + " = 0"}) // the rollback meets a failure again
		}
	}
	s.Tx.Deadline = time.Time{}
}

// TimeLeft returns how long the transaction, or the one that is about to begin, may still take, or 0 if there is no limit.
func (s *Session) TimeLeft() time.Duration {
	switch limit := s.Env.Timeouts.Transaction; {
	case limit == 0: // also after a rollback to a savepoint, which leaves the timer running
		return 0
	case s.Tx.State == NoTransaction && s.Parsing.IsZero():
		return limit
	case s.Tx.State == NoTransaction:
		return max(limit-time.Since(s.Parsing), 1)
	case s.Tx.Deadline.IsZero():
		return 0
	}
	return max(time.Until(s.Tx.Deadline), 1)
}

func setsTimeout(r *Request) bool {
	return r.Kind == analyze.Set && r.Name == TransactionTimeout || slices.Contains(r.Settings, TransactionTimeout)
}

// runsTransactions says whether a statement that is sent by itself may be made of several transactions.
func runsTransactions(r *Request) bool {
	return r.Alone && (r.Commits || r.NoTransaction || r.Kind == analyze.Maintenance)
}

// leavesTimingToStore comes before a statement.
func (s *Session) leavesTimingToStore(r *Request) bool {
	if setsTimeout(r) || r.State.Retimes {
		_, s.Tx.Timed = s.Defaults.Value(TransactionTimeout)
		return r.Kind != analyze.Set
	}
	return s.Tx.State == NoTransaction && runsTransactions(r)
}

// Retime follows a statement that has succeeded, and was sent under the settings before.
func (s *Session) Retime(r *Request, before *Env) error {
	tx := &s.Tx
	switch was, is := before.Timeouts.Transaction, s.Env.Timeouts.Transaction; {
	case tx.State == NoTransaction || EndsFailure(r.Kind):
	case runsTransactions(r):
		tx.Deadline = time.Time{}
	case is > 0 && (r.State.Retimes || tx.Deadline.IsZero() && (is != was || setsTimeout(r))):
		s.StartTimer()
	case is == 0 && was > 0:
		tx.Deadline = time.Time{}
		for _, p := range tx.Begun() { // their timers cannot wait for their next statements
			if _, err := tx.Exec(p); err != nil {
				return err
			}
		}
	}
	return nil
}

// NoticeTimeout kills the session if a store's timer has ended one of its connections.
func (s *Session) NoticeTimeout(conn *pool.Conn) {
	lost, ok := errors.AsType[*wire.LostError](conn.Lost())
	if ok && lost.Code == sqlstate.TransactionTimeout && (s.Tx.Timed || s.Env.Timeouts.Transaction > 0) {
		s.Kill(ErrLongTransaction)
	}
}
