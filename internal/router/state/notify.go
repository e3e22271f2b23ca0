package state

import (
	"cleave/internal/router/txn"
)

// ClaimNotifications comes before the participants commit, and returns what follows that. Listeners will know
// what they have sent by the process id that the session was told last.
func (s *Session) ClaimNotifications(participants ...*txn.Participant) (release func()) {
	var releases []func()
	for _, p := range participants {
		if p.Conn() == nil || !*s.Tx.Notifies.Of(p) {
			continue
		}
		known := s.PID
		if conn := s.Signalled(); conn != nil && s.pins.askedPID {
			known = conn.PID
		}
		releases = append(releases, s.Hub.Claim(p.Store, p.Conn().PID, known))
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}
