package view

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"cleave/internal/store"
	"cleave/internal/store/fence"
)

// A transaction that queues for a hot row is already inside its groups, and a flip must wait for it. Where more want the row than it
// can serve, no hold is long enough to drain that queue. So the router tells the group's store of such a crowd, the flip then takes its
// members for no slow writers, and the hold refuses those that are still waiting.

const (
	longWait    = 250 * time.Millisecond // a hold cannot wait for that and for the rest of the transaction
	crowdGap    = time.Second            // without the end of a long wait, the crowd has gone, or is behind one slow client
	refusalLife = 5 * time.Second        // for this long after the queue has refused someone, a crowd counts at once
	crowdAge    = 5 * time.Second        // any other must have stood this long since the flip was asked for; see hot.Entrance
	reportEvery = fence.CrowdLife / 4
)

type crowds struct {
	mu      sync.Mutex
	waits   map[*wait]bool
	byGroup map[int]*crowd
}

type wait struct {
	since  time.Time
	groups []int
	refuse func()
}

// crowd is a run of long waits by a group's writers.
type crowd struct{ first, last, refused, reported time.Time }

func (c *crowd) stands(now time.Time) bool {
	return c != nil && now.Sub(c.last) < crowdGap && (now.Sub(c.refused) < refusalLife || c.last.Sub(c.first) > crowdAge)
}

// Queueing says that a writer of some moving groups waits for a hot row, until done is called. Refuse ends that wait, and must not block.
func (t *Tracker) Queueing(groups []int, refuse func()) (done func(overloaded bool)) {
	all, w := &t.crowds, &wait{time.Now(), groups, refuse}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.waits[w] = true
	if slices.ContainsFunc(groups, func(group int) bool { return !t.Latest().Place(group).Open && all.byGroup[group].stands(w.since) }) {
		refuse()
	}
	return func(overloaded bool) {
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.waits, w)
		now := time.Now()
		if now.Sub(w.since) < longWait && !overloaded {
			return
		}
		for _, group := range groups {
			c := all.byGroup[group]
			if c == nil || now.Sub(c.last) > crowdGap {
				c = &crowd{first: now}
				all.byGroup[group] = c
			}
			if c.last = now; overloaded {
				c.refused = now
			}
		}
	}
}

// tendCrowds reports the crowds, and refuses the waiters of those whose groups are held.
func (t *Tracker) tendCrowds(ctx context.Context) {
	all, v, now := &t.crowds, t.Latest(), time.Now()
	all.mu.Lock()
	defer all.mu.Unlock()
	for group, c := range all.byGroup {
		place := v.Place(group)
		if !place.Imminent || !all.hasLongWait(group, now) { // a flip could pass it now
			c.first = now
		}
		if !c.stands(now) || place.Store == nil {
			continue
		}
		if now.Sub(c.reported) > reportEvery {
			c.reported = now
			go reportCrowd(ctx, place.Store, group)
		}
		if place.Open {
			continue
		}
		for w := range all.waits {
			if slices.Contains(w.groups, group) {
				w.refuse()
			}
		}
	}
}

func (all *crowds) hasLongWait(group int, now time.Time) bool {
	for w := range all.waits {
		if now.Sub(w.since) >= longWait && slices.Contains(w.groups, group) {
			return true
		}
	}
	return false
}

func reportCrowd(ctx context.Context, at *store.Store, group int) {
	ctx, cancel := context.WithTimeout(ctx, fence.CrowdLife)
	defer cancel()
	db, err := at.Pool(ctx)
	if err == nil {
		err = fence.ReportCrowd(ctx, db, group)
	}
	if err != nil {
		slog.Debug("cannot report a crowd", "group", group, "error", err)
	}
}
