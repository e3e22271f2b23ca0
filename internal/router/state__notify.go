package router

import (
	"cleave/internal/router/txn"
)

// claimNotifications comes before the participants commit, and returns what follows that. A session that listens will know
// what they have sent by the process id that it was told last.
func (s *sessionState) claimNotifications(participants ...*txn.Participant) (release func()) {
	var releases []func()
	for _, p := range participants {
		if len(s.channels) == 0 || p.Conn() == nil || !*s.tx.notifies.of(p) {
			continue
		}
		known := s.pid
		if conn := s.signalled(); conn != nil {
			known = conn.PID
		}
		releases = append(releases, s.hub.Claim(p.Store, p.Conn().PID, known))
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}
