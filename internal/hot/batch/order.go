package batch

import (
	"context"
	"slices"
	"sync"
	"time"

	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

const (
	paceWait = 30 * time.Millisecond
	// overtakenAfter is how long a decided batch waits for the decision of one ahead, before it asks whether that has come at all.
	overtakenAfter = 3 * time.Millisecond
)

// order makes one service's batches show in every store in the order in which they began to decide. It does for them what
// a barrier does for other transactions, without asking any store, and lets a batch finish while the one before still does.
type order struct {
	mu     sync.Mutex
	places []*place
	last   map[chain]*branch
}

// place is a batch from the start of its decision until it is finished.
type place struct {
	id       xact.ID
	prepared []*store.Store
	ahead    []*place
	entered  time.Time
	answered chan struct{} // closed once its decider has
	finished chan struct{}

	isUndecided func() bool // asks its decider

	branched  []*store.Store // in which its members have branches
	ranked    map[int64]bool // the serials of those members
	finishing func() (wait func())
}

func (o *order) enter(p *place, id xact.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	p.id, p.ahead, p.entered = id, slices.Clone(o.places), time.Now()
	o.places = append(o.places, p)
}

func (o *order) leave(p *place) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.places, p.ahead = slices.DeleteFunc(o.places, func(other *place) bool { return other == p }), nil
	close(p.finished)
}

func (o *order) has(id xact.ID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.ContainsFunc(o.places, func(p *place) bool { return p.id.Serial == id.Serial || p.ranked[id.Serial] })
}

// await waits for the batches that may be decided by now, and are still prepared in a store.
func (o *order) await(ctx context.Context, at *store.Store) error {
	o.mu.Lock()
	ahead := append(preparedIn(o.places, at), branchedIn(o.places, at)...)
	o.mu.Unlock()
	for _, p := range ahead {
		select {
		case <-p.finished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// keepPace waits a while for all but the last of the batches ahead. Each finishes in a replicated write of its own, one after
// another, so where that is slower than a decision they would pile up. Fewer and larger batches then do better.
func (o *order) keepPace(p *place) {
	o.mu.Lock()
	ahead := p.ahead
	o.mu.Unlock()
	if len(ahead) < 2 {
		return
	}
	select {
	case <-ahead[len(ahead)-2].finished:
	case <-time.After(paceWait): // its store may be down, which need not hold up the rows
	}
}

// follows waits for all but the last of the batches ahead in a store. That one is waited for there, which saves a round trip.
func (o *order) follows(p *place, at *store.Store) []xact.ID {
	o.awaitBranches(p, at)
	o.mu.Lock()
	ahead := preparedIn(p.ahead, at)
	o.mu.Unlock()
	if ahead = slices.DeleteFunc(ahead, (*place).isOvertaken); len(ahead) == 0 {
		return nil
	}
	for _, earlier := range ahead[:len(ahead)-1] {
		<-earlier.finished
	}
	return []xact.ID{ahead[len(ahead)-1].id}
}

// isOvertaken is for a batch that is decided, and so cannot have seen one that is not. That one may be waiting at the gate of a cut,
// whose barrier waits for the caller.
func (p *place) isOvertaken() bool {
	select {
	case <-p.answered:
		return false
	case <-time.After(overtakenAfter):
		return p.isUndecided()
	}
}

// isUndecided is false if the decider does not say.
func isUndecided(decider *store.Store, id xact.ID) bool {
	g := decider.Last()
	ctx, cancel := context.WithTimeout(g.Context(), checkWait)
	defer cancel()
	outcomes, err := xact.Outcomes(ctx, g.Primary, []xact.ID{id})
	return err == nil && outcomes[0] == xact.Undecided
}

func preparedIn(places []*place, at *store.Store) []*place {
	return slices.DeleteFunc(slices.Clone(places), func(p *place) bool { return !slices.Contains(p.prepared, at) })
}
