package coordinator

import (
	"sync"
	"time"

	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

// silenceLimit is how long a router's lease may stand still before its transactions are ended for it. Its lease has
// run out by then, so it can send no more statements. The rest allows for a store that stalled, and is just back.
const silenceLimit = store.LeaseWait + 140*time.Millisecond

// A roster tells which routers one store still hears from. Silence counts only while this process's own leases there
// follow without a break, so a store that stalls or fails over condemns no router.
type roster struct {
	mu    sync.Mutex
	since time.Time // of that run of leases
	at    time.Time // when the last reading began
	heard map[xact.Origin]sighting
}

type sighting struct {
	store.RouterLease
	at time.Time // when this beat was first seen
}

// observe takes the leases that a primary showed, under an unbroken run of leases, between start and end,
// and returns those that have gone silent.
func (r *roster) observe(since time.Time, leases []store.RouterLease, start, end time.Time) (silent []store.RouterLease) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !since.Equal(r.since) {
		old := r.heard
		r.since, r.heard = since, map[xact.Origin]sighting{}
		for origin, s := range old {
			r.heard[origin] = sighting{s.RouterLease, end}
		}
	}
	r.at = start
	for _, l := range leases {
		origin := xact.OriginOf(l.Router)
		if s, ok := r.heard[origin]; !ok || s.Beat != l.Beat {
			r.heard[origin] = sighting{l, end}
		}
	}
	for _, s := range r.heard {
		if start.Sub(s.at) > silenceLimit {
			silent = append(silent, s.RouterLease)
		}
	}
	return silent
}

// forget drops a silent router, whose lease has been removed from the store.
func (r *roster) forget(l store.RouterLease) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.heard, xact.OriginOf(l.Router))
}

// gone says whether a router that was at work by the given time has gone silent since.
func (r *roster) gone(origin xact.Origin, active time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, ok := r.heard[origin]
	return r.at.After(active) && (!ok || r.at.Sub(s.at) > silenceLimit)
}
