package store

import (
	"context"
	"slices"
	"time"

	"cleave/internal/base/timing"
)

// A router that is cut off with its zone still hears from the nodes there, and none of those can become a primary or stay one.
// So a store is within reach only if half of its machines are. They accept connections also for a server that is paused, and refuse
// them for one that is down, so only the network can fail this test.

// isInReach is asked while every store is silent.
func (set *Set) isInReach(ctx context.Context) bool {
	stores, trusting := set.All(), !set.IsCutOff()
	heard := func(s *Store) int {
		return len(slices.DeleteFunc(s.servers(), func(at server) bool { return !at.wasHeard() }))
	}
	if trusting && slices.ContainsFunc(stores, func(s *Store) bool { return 2*heard(s) >= s.Hosts() }) {
		return true
	}
	anyHeard := trusting && slices.ContainsFunc(stores, func(s *Store) bool { return heard(s) > 0 })
	return (anyHeard || anyAnswers(ctx, stores...)) && anyHalfAccepts(ctx, stores)
}

func anyHalfAccepts(ctx context.Context, stores []*Store) bool {
	if len(stores) == 1 && stores[0].Hosts() < 2 {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		of       *Store
		accepted bool
	}
	replies, called := make(chan reply), 0
	for _, s := range stores {
		if called >= mostCalled {
			break
		}
		for _, at := range s.servers() {
			called++
			go func() {
				select {
				case replies <- reply{s, at.wasHeard() || isAccepted(ctx, at)}:
				case <-ctx.Done():
				}
			}()
		}
	}
	accepted := map[*Store]int{}
	for range called {
		select {
		case r := <-replies:
			if r.accepted {
				accepted[r.of]++
			}
			if 2*accepted[r.of] >= r.of.Hosts() {
				return true
			}
		case <-ctx.Done():
			return true
		}
	}
	return false
}

// noteHeard follows a server's answer, which spares it a call.
func (s server) noteHeard() { s.calls.heard.Store(s.node, time.Now()) }

func (s server) wasHeard() bool {
	stored, _ := s.calls.heard.Load(s.node)
	at, _ := stored.(time.Time)
	return time.Since(at) < timing.SuspectAfter
}

// Probe has a router that is without work ask the first store now, so that it soon knows whether it is cut off. It takes no lease.
func (set *Set) Probe() {
	if first := set.First(); first.Last() != nil && first.Last().idle {
		first.endRest()
		first.Kick()
	}
}
