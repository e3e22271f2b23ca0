// Package coordinator cleans up after routers: it settles the transactions that they leave in doubt, frees the locks
// that silent ones hold, and drops decisions and marks that nothing needs any more.
//
// Every coordinator is active. Each step is a compare-and-set in a store, so any number may act at once, and clocks
// decide only when a step is tried, never whether it is safe.
package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/rpc"
	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/commit/deadlock"
	"cleave/internal/store"
	"cleave/internal/store/indexstep"
	"cleave/internal/store/rolling"
)

const stepTimeout = 2 * time.Second

// Coordinator is one coordinator process.
type Coordinator struct {
	// RPC takes more methods until Run.
	RPC *rpc.Server
	// HeldUp, if it is set before Run, says whether something waits for a lock in a way that no store shows.
	HeldUp func(context.Context) bool

	stores   *store.Set
	rosters  store.ByStore[roster]
	contacts store.ByStore[store.Contact]
	peers    []string // all coordinators' names
}

// New returns a coordinator that has not started.
func New(c *config.Cluster, stores *store.Set) *Coordinator {
	co := &Coordinator{stores: stores, peers: []string{}}
	for _, peer := range c.Coordinators {
		co.peers = append(co.peers, peer.Name)
	}
	co.RPC = rpc.NewServer(c, co.reaches)
	co.RPC.HandleAnyFormat(deadlock.Method, deadlock.NewDetector(stores).Handle)
	co.RPC.Handle(store.ExtendMethod, stores.Extend)
	return co
}

// Run works until ctx ends. Routers call it at addr.
func (c *Coordinator) Run(ctx context.Context, addr string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", addr)
	if err != nil {
		return fmt.Errorf("listen for routers: %w", err)
	}
	var jobs sync.WaitGroup
	jobs.Go(func() { c.RPC.Serve(ctx, listener) })
	jobs.Go(func() { c.gaugeStores(ctx) })
	jobs.Go(func() { c.stores.Each(ctx, c.tend) })
	jobs.Go(func() {
		c.repeat(ctx, c.stores.First(), "share its settings", (&settingsSharer{stores: c.stores}).step)
	})
	jobs.Go(func() {
		c.repeat(ctx, c.stores.First(), "tidy up after lost routers' indexes", func(ctx context.Context, g *store.Grant) error {
			defer sleep.For(ctx, time.Second)
			return indexstep.Sweep(ctx, c.stores, g)
		})
	})
	jobs.Go(func() {
		c.repeat(ctx, c.stores.First(), "align failed indexes", (&indexFollower{stores: c.stores}).step)
	})
	jobs.Go(func() {
		c.repeat(ctx, c.stores.First(), "compare the schemas", (&driftSurveyor{stores: c.stores}).step)
	})
	jobs.Go(func() {
		c.repeat(ctx, c.stores.First(), "end the upgrade", (&rolling.Finisher{Stores: c.stores}).Step)
	})
	jobs.Wait()
	return nil
}

func (c *Coordinator) tend(ctx context.Context, s *store.Store) {
	var jobs sync.WaitGroup
	settler := &settler{Coordinator: c, store: s}
	reaper := &reaper{store: s, roster: c.rosters.Of(s), heldUp: c.HeldUp}
	clock := &epochClock{stores: c.stores, store: s}
	jobs.Go(func() { c.keepWatch(ctx, s) })
	jobs.Go(func() { c.repeat(ctx, s, "watch routers", reaper.step) })
	jobs.Go(func() { c.repeat(ctx, s, "settle transactions", settler.step) })
	jobs.Go(func() { c.repeat(ctx, s, "advance the decision epoch", clock.step) })
	jobs.Go(func() { c.repeat(ctx, s, "renew frozen rows", new(renewer).step) })
	jobs.Go(func() { c.repeat(ctx, s, "poll for DDL", new(ddlPoller).step) })
	jobs.Go(func() { c.repeat(ctx, s, "compact the leases", compactLeases) })
	jobs.Wait()
}

func (c *Coordinator) reaches(name string) bool {
	s, err := c.stores.Get(name)
	return err == nil && c.contacts.Of(s).Holds(s)
}

// repeat runs a step on the store's primary until ctx ends, and logs the first of each run of failures.
func (c *Coordinator) repeat(ctx context.Context, s *store.Store, what string, step func(context.Context, *store.Grant) error) {
	for failing := false; ctx.Err() == nil; {
		g, err := s.AwaitUp(ctx)
		if err == nil {
			err = step(ctx, g)
		}
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("cannot "+what, "store", s.Name, "error", err)
		}
		failing = err != nil
		c.stores.Tick(ctx, timing.WatchEvery)
	}
}
