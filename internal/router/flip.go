package router

import (
	"cleave/internal/pg/auth"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/view"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// readyForFlip gets what the session's work would need in a moving group's other store. It does not wait.
func (s *session) readyForFlip(place view.Place) {
	follower, err := s.stores.Get(place.Peer)
	if err == nil && s.pools.Reserve(place.Store, follower, s.login) && follower.Index > 0 {
		go s.oids.Get(s.life, follower, s.schemaStamp()) //nolint:errcheck // the first use would try again
	}
}

// readyForFlips keeps a lease and connections on each store that follows one of a store's groups. It does not wait.
func (r *Router) readyForFlips(pools *pool.Pools, owner *store.Store, login auth.Login) {
	for _, name := range r.tracker.Latest().Followers(owner) {
		if follower, err := r.stores.Get(name); err == nil {
			follower.Want()
			pools.Reserve(owner, follower, login)
		}
	}
}

// requireNotEvicted fails a transaction that a flip has stopped waiting for.
func (s *session) requireNotEvicted(entered ...entry) error {
	for _, e := range entered {
		if v := s.tracker.Latest(); v.Place(e.group).Evictions != e.evictions {
			err := sqlstate.Errorf(sqlstate.Retry, "the transaction was rolled back because it kept group %s from changing stores", v.Catalog.Groups[e.group])
			err.Hint = "Nothing was applied. Run the transaction again."
			return err
		}
	}
	return nil
}
