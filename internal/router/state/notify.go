package state

import (
	"slices"

	"cleave/internal/router/txn"
)

// ClaimNotifications comes before the participants commit, and returns what follows that. Listeners will know
// what they have sent by the process id that the session was told last. Final says that only their own commits are left to run.
func (s *Session) ClaimNotifications(final bool, participants ...*txn.Participant) (release func()) {
	var releases []func()
	for _, p := range participants {
		if p.Conn() == nil || !*s.Tx.Notifies.Of(p) {
			continue
		}
		known := s.PID
		if conn := s.Signalled(); conn != nil && s.pins.askedPID {
			known = conn.PID
		}
		releases = append(releases, s.Hub.Claim(p.Store, p.Conn().PID, known, final && !slices.ContainsFunc(participants, (*txn.Participant).ReadsAtCommit)))
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}
