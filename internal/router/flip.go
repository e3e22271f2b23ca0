package router

import "cleave/internal/router/view"

// readyForFlip gets what the session's work would need in a moving group's other store. It does not wait.
func (s *session) readyForFlip(place view.Place) {
	follower, err := s.stores.Get(place.Peer)
	if err == nil && s.pools.Reserve(place.Store, follower, s.login) && follower.Index > 0 {
		go s.oids.Get(s.life, follower, s.schemaStamp()) //nolint:errcheck // the first use would try again
	}
}
