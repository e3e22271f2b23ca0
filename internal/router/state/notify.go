package state

import (
	"slices"

	"cleave/internal/router/txn"
)

// ClaimNotifications comes before the participants commit, and returns what follows that. Listeners will know
// what they have sent by the process id that the session was told last. Final says that only their own commits are left to run.
func (s *Session) ClaimNotifications(final bool, participants ...*txn.Participant) (release func()) {
	var releases []func()
	final = final && !slices.ContainsFunc(participants, (*txn.Participant).ReadsAtCommit)
	for _, p := range participants {
		if p.Conn() == nil || !*s.Tx.Notifies.Of(p) {
			continue
		}
		known := s.PID
		if conn := s.Signalled(); conn != nil && s.pins.askedPID {
			known = conn.PID
		}
		claim := func() { releases = append(releases, s.Hub.Claim(p.Store, p.Conn().PID, known, final)) }
		if !final || !p.Writer {
			claim()
			continue
		}
		// A final claim's time orders the commit, so it must follow the barrier and the prepares. One that is prepared has not notified.
		p.BeforeCommit = claim
		releases = append(releases, func() { p.BeforeCommit = nil })
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}
