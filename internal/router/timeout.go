package router

import (
	"errors"
	"os"
	"time"

	"cleave/internal/store/pool"
)

// A store sees only its share of a statement, and takes a transaction for idle while it works elsewhere. So the router
// keeps the session's timeouts.

// idle waits for the client's next message.
func (s *session) idle() error {
	if s.tx.state == noTransaction {
		if limit := s.env.timeouts.idle; limit > 0 {
			for _, conn := range s.pinned {
				s.keepAwake(conn)
			}
			defer time.AfterFunc(limit, func() { s.mail.end(errIdleSession) }).Stop()
		}
		return s.awaitClient()
	}
	s.clock.awaitFirstQuery(s.clientSpeaks)
	var idleLimit time.Duration
	var conn *pool.Conn
	if s.tx.state == explicit {
		idleLimit, conn = s.env.timeouts.unlessLonger(s.env.timeouts.idleInTransaction), s.signalled()
	}
	limit := soonest(idleLimit, s.timeLeft())
	if limit == 0 && conn == nil {
		return nil
	}
	for start := time.Now(); limit == 0 || time.Since(start) < limit; {
		wait := limit - time.Since(start)
		if conn != nil && (limit == 0 || wait > probeEvery) {
			wait = probeEvery
		}
		if s.clientSpeaks(wait) {
			return nil
		}
		if conn != nil && s.probe(conn) != nil {
			return s.doomed
		}
	}
	if limit != idleLimit {
		return errLongTransaction
	}
	return errIdleTransaction
}

// clientSpeaks says whether a whole message arrives within limit. An error of the connection is left for the next read.
func (s *session) clientSpeaks(limit time.Duration) bool {
	_ = s.client.SetReadDeadline(time.Now().Add(limit))
	_, _, err := s.in.Peek()
	_ = s.client.SetReadDeadline(time.Time{})
	return !errors.Is(err, os.ErrDeadlineExceeded)
}
