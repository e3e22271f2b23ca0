package coordinator

import (
	"sync"
	"time"

	"cleave/internal/base/timing"
	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

// A roster tells which routers one store still hears from. A store that stalls or fails over must condemn no router. So the
// count of silence starts again under a new primary, and a break in this process's own leases leaves each router some grace.
// It must not start again then too, nor be given without end, or a slow store would keep a lost router's locks for as long as it is slow.
type roster struct {
	mu      sync.Mutex
	primary *store.Primary
	since   time.Time     // of the present run of leases
	at      time.Time     // when the last reading began
	limit   time.Duration // of silence
	heard   map[xact.Origin]sighting
}

type sighting struct {
	store.RouterLease
	at     time.Time // when this beat was first seen, or later
	breaks int       // in this process's leases since then
}

// forgivenBreaks is how many of those leave a router grace. Each has ended with a write that the store took, and the router made none.
const forgivenBreaks = 2

// observe takes the leases that a primary showed, under an unbroken run of leases, between start and end,
// and returns those that have gone silent.
func (r *roster) observe(g *store.Grant, leases []store.RouterLease, start, end time.Time) (silent []store.RouterLease) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.limit = timing.SilenceLimit - store.LeaseWait + g.State.LeaseWait()
	if !g.Since.Equal(r.since) {
		old, earliest := r.heard, end
		samePrimary := g.Primary == r.primary
		if samePrimary {
			earliest = end.Add(timing.StallGrace - timing.SilenceLimit)
		}
		r.primary, r.since, r.heard = g.Primary, g.Since, map[xact.Origin]sighting{}
		for origin, s := range old {
			if s.breaks++; !samePrimary {
				s.breaks = 0
			}
			if s.at.Before(earliest) && s.breaks <= forgivenBreaks {
				s.at = earliest
			}
			r.heard[origin] = s
		}
	}
	r.at = start
	for _, l := range leases {
		origin := xact.OriginOf(l.Router)
		if s, ok := r.heard[origin]; !ok || s.Beat != l.Beat {
			r.heard[origin] = sighting{RouterLease: l, at: end}
		}
	}
	for _, s := range r.heard {
		if start.Sub(s.at) > r.limit {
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
	return r.at.After(active) && (!ok || r.at.Sub(s.at) > r.limit)
}
