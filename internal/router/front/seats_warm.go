package front

import (
	"math/bits"

	"cleave/internal/base/contain"
	"cleave/internal/store/pool"
)

// A pool grows slowly while its store is busy, and applications fill their own pools before they send anything. So a router with a crowd of
// clients opens its connections as they log in.
const (
	crowdOfSessions    = 256
	sessionsPerBackend = 24
)

// warmFor follows a login, and takes the number of sessions that its user has on this router. It does not wait.
func (s *session) warmFor(sessions int) {
	if sessions < crowdOfSessions || bits.OnesCount(uint(sessions)) > 1 {
		return
	}
	for _, at := range s.Tracker.Latest().Owners {
		contain.Go(func() {
			s.Pools.WarmUntilWanted(s.Life, at, s.Login, s.Settings, sessions/sessionsPerBackend, func(*pool.Conn) {})
		})
	}
}
