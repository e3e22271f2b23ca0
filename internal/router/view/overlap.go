package view

import (
	"math"
	"slices"
	"sync/atomic"

	"cleave/internal/store"
)

// A store hands a group over only after this router has said that it holds the group, or has lost its lease there. So with a lease,
// the router can rule out a hand-over for nothing, and need ask the store only around a flip.

// history is what a store's states have shown, by their versions.
type history struct {
	yielded atomic.Int64 // the last after which it may have handed a group over
	paired  atomic.Int64 // the first that shows all the moves which it has begun

}

const stillYielding = math.MaxInt64

func inFlip(a store.Authority) bool { return a.State != store.Owner && a.State != store.Follower }

// observe comes before the state's view is published.
func (h *history) observe(previous, state *store.State, lapsed bool) {
	if lapsed {
		h.yielded.Store(stillYielding)
	}
	if h.yielded.Load() == stillYielding && !slices.ContainsFunc(state.Authority, inFlip) {
		h.yielded.Store(state.Version - 1)
	}
	isNewMove := func(a store.Authority) bool {
		was, _ := previous.Group(a.Group)
		return a.Peer != "" && a.Peer != was.Peer
	}
	if lapsed || previous.Version != state.Version && slices.ContainsFunc(state.Authority, isNewMove) {
		h.paired.Store(state.Version)
	}
}

// Version returns that of a store's state.
func (v *View) Version(at *store.Store) int64 {
	if at.Index >= len(v.versions) {
		return 0
	}
	return v.versions[at.Index]
}

// MayHaveHanded says whether a store may have handed a group over since a version of its state. The answer holds for the time up to
// the caller's last sight of a running lease there.
func (t *Tracker) MayHaveHanded(at *store.Store, since int64) bool {
	return t.histories.Of(at).yielded.Load() >= since
}

// KnewMoves says whether a view is sure to show every move of a store's tables that has begun.
func (t *Tracker) KnewMoves(v *View, at *store.Store) bool {
	return at.Last().Valid() && t.Stores.First().Last().Valid() && t.histories.Of(at).paired.Load() <= v.Version(at)
}
