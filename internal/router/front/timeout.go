package front

import (
	"errors"
	"os"
	"time"

	"cleave/internal/router/exec"
	"cleave/internal/router/state"
	"cleave/internal/store/pool"
)

// A store sees only its share of a statement, and takes a transaction for idle while it works elsewhere. So the router
// keeps the session's timeouts.

// idle waits for the client's next message.
func (s *session) idle() error {
	if s.Tx.State == state.NoTransaction && s.Parsing.IsZero() {
		if limit := s.Env.Timeouts.Idle; limit > 0 {
			for _, conn := range s.Pinned {
				s.KeepAwake(conn)
			}
			defer time.AfterFunc(limit, func() { s.mail.end(state.ErrIdleSession) }).Stop()
		}
		return s.awaitClient()
	}
	if s.Tx.State != state.NoTransaction {
		s.Clock.AwaitFirstQuery(s.clientSpeaks)
	}
	var idleLimit time.Duration
	var conn *pool.Conn
	if s.Tx.State == state.Explicit {
		idleLimit, conn = s.Env.Timeouts.UnlessLonger(s.Env.Timeouts.IdleInTransaction), s.Signalled()
	}
	limit := state.Soonest(idleLimit, s.TimeLeft())
	if limit == 0 && conn == nil {
		return nil
	}
	for start := time.Now(); limit == 0 || time.Since(start) < limit; {
		wait := limit - time.Since(start)
		if conn != nil && (limit == 0 || wait > exec.ProbeEvery) {
			wait = exec.ProbeEvery
		}
		if s.clientSpeaks(wait) {
			return nil
		}
		if conn != nil && s.Probe(conn) != nil {
			return s.Doomed
		}
	}
	if limit != idleLimit {
		return state.ErrLongTransaction
	}
	return state.ErrIdleTransaction
}

// timeFrom follows a Parse, Bind or Describe that came at a moment, since in PostgreSQL each begins a transaction.
func (s *session) timeFrom(moment time.Time) {
	if s.Tx.State == state.NoTransaction && !s.skipping {
		s.Parsing = moment
	}
}

// clientSpeaks says whether a whole message arrives within limit. An error of the connection is left for the next read.
func (s *session) clientSpeaks(limit time.Duration) bool {
	_ = s.client.SetReadDeadline(time.Now().Add(limit))
	_, _, err := s.in.Peek()
	_ = s.client.SetReadDeadline(time.Time{})
	return !errors.Is(err, os.ErrDeadlineExceeded)
}
