package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
)

const (
	// downAfter is a silence longer than any failover.
	downAfter   = 3 * time.Second
	outageCheck = 250 * time.Millisecond
)

var errSilent = errors.New("the store's primary has stopped answering")

// Down returns a channel that is closed once the store has been without a primary for longer than a failover takes.
func (s *Store) Down() <-chan struct{} { return *s.down.Load() }

// FailedSince says whether the store's primary has been lost after a moment, or fails to renew the lease now.
func (s *Store) FailedSince(moment time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure != nil || s.changedAt.After(moment)
}

// AwaitUnlessDown waits out a failover, but not an outage. It is for work that holds what others need meanwhile.
func (s *Store) AwaitUnlessDown(ctx context.Context) error {
	for {
		s.mu.Lock()
		g, changed := s.Want(), s.changed
		s.mu.Unlock()
		if g.Valid() {
			return nil
		}
		select {
		case <-changed:
		case <-s.Down():
			return fmt.Errorf("store %s has no primary", s.Name)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// WhileLeased returns a context that ends with cause once the lease on any of the stores has run out. It is for work that can do without them.
func WhileLeased(parent context.Context, cause error, stores ...*Store) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for sleep.For(ctx, timing.SearchEvery) {
			if slices.ContainsFunc(stores, func(s *Store) bool { return !s.Want().Valid() }) {
				cancel(cause)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// watchOutages counts its own checks and not the time, so that a process that was paused blames no store.
//
// A primary that is paused, or has lost its majority, closes no connection and may have no successor. So after HoldLimit
// a router closes them itself, and the work in flight there lets go of its locks in other stores.
func (s *Store) watchOutages(ctx context.Context) {
	for sleep.ToBeat(ctx, outageCheck) {
		s.mu.Lock()
		s.outage += outageCheck
		if g := s.Last(); g != nil && g.givenUp && s.woke.Load() == nil {
			s.endOutage() // the router is resting
		} else if s.outage == HoldLimit && g != nil && s.router != nil {
			g.end(errSilent)
		} else if s.outage == downAfter {
			close(*s.down.Load())
		}
		s.mu.Unlock()
	}
}

// giveUpOn takes the store to be down, and closes its connections, unless it has been heard from since a grant.
func (s *Store) giveUpOn(g *Grant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Last() != g {
		return
	}
	if g.end(ErrCutOff); s.outage < downAfter {
		s.outage = downAfter
		close(*s.down.Load())
	}
}

// endOutage follows each renewal. The caller holds the lock.
func (s *Store) endOutage() {
	if s.outage >= downAfter || s.down.Load() == nil {
		s.down.Store(new(make(chan struct{})))
	}
	s.outage = 0
}
