// Package traffic plays the sample shop's clients and records what they send and get back.
//
// Arrivals are open loop: each load has a Poisson schedule that does not wait for answers.
package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cleave/examples/shop/history"
	"cleave/examples/shop/schema"
	"cleave/internal/base/sleep"
)

const (
	// Generators is how many generators can share a database.
	Generators = 1024

	maxRate        = 1_000_000
	maxBacklog     = 1 << 20
	minConns       = 4
	connectAtOnce  = 16
	defaultTimeout = 10 * time.Second
)

// Config describes a run.
type Config struct {
	Routers   []string // DSNs; connections are spread over them
	Stores    []string // DSNs for the direct load
	Loads     []Load
	Groups    []string      // those whose padding tables are used; empty for all
	Conns     int           // shared out by rate among the loads that name no number
	Literals  bool          // use the simple protocol in place of prepared statements
	Timeout   time.Duration // for an answer
	Patience  time.Duration // for an arrival to get a connection; by default the same
	Ramp      time.Duration // over which the rates rise from nothing
	Generator int           // different for each generator that shares the database
	Seed      uint64
	Watch     func(*history.Op) // if set, clients call it with each finished operation
}

// Generator is running traffic.
type Generator struct {
	config  Config
	size    schema.Size
	padding []string
	epoch   time.Time
	recent  *recent
	clients []*client
	lastRef atomic.Int64
	orders  atomic.Int64
	crowd   crowd
	day     day

	recalled atomic.Int64 // the time of the last Recall, from epoch

	directGate sync.RWMutex // direct writers hold it shared

	stop    context.CancelFunc
	running sync.WaitGroup
	mu      sync.Mutex
	record  history.Record
}

// Start opens every connection and begins the arrivals. The caller must call Stop.
func Start(ctx context.Context, config Config) (*Generator, error) {
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	config.Patience = cmp.Or(config.Patience, config.Timeout)
	g := &Generator{config: config, epoch: time.Now(), recent: newRecent(len(config.Routers)), day: day{shown: make(chan struct{})}}
	if err := g.survey(ctx); err != nil {
		return nil, err
	}
	queues := make([]chan history.Time, len(config.Loads))
	for i, load := range config.Loads {
		queues[i] = make(chan history.Time, min(maxBacklog, 64+int(load.Rate*(config.Patience+config.Timeout).Seconds())))
		if err := g.addClients(load, queues[i]); err != nil {
			return nil, err
		}
	}
	if err := g.connect(ctx); err != nil {
		return nil, err
	}
	ctx, g.stop = context.WithCancel(ctx)
	g.record.Start = g.Now()
	for i, load := range config.Loads {
		g.running.Go(func() { g.schedule(ctx, i, load.Rate, queues[i]) })
	}
	for _, c := range g.clients {
		g.running.Go(c.serve)
	}
	return g, nil
}

// Run plays the traffic for the given time, or until ctx ends.
func Run(ctx context.Context, config Config, d time.Duration) (*history.Record, error) {
	g, err := Start(ctx, config)
	if err != nil {
		return nil, err
	}
	sleep.For(ctx, d)
	return g.Stop(), nil
}

// survey learns the shop's size and checks that the configuration fits it.
func (g *Generator) survey(ctx context.Context) error {
	if len(g.config.Routers) == 0 || len(g.config.Loads) == 0 {
		return errors.New("a run needs at least one DSN and one load")
	}
	if g.config.Generator < 0 || g.config.Generator >= Generators || g.config.Timeout < 0 {
		return fmt.Errorf("a run needs a generator number from 0 to %d, and a positive timeout", Generators-1)
	}
	conn, err := pgx.Connect(ctx, g.config.Routers[0])
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if g.size, err = schema.ReadSize(ctx, conn); err != nil {
		return err
	}
	if g.padding = g.size.Padding(); len(g.config.Groups) > 0 {
		if g.padding, err = g.size.PaddingOf(g.config.Groups); err != nil {
			return err
		}
	}
	for _, load := range g.config.Loads {
		if err := load.Validate(); err != nil {
			return err
		}
		if dayLoads[load.Name] != nil && !g.size.Day {
			return fmt.Errorf("the %s load is part of `shop chaos --day`", load.Name)
		}
		if load.Name == "direct" && len(g.config.Stores) == 0 {
			return errors.New("the direct load needs the stores' DSNs: give --store for each")
		}
		if (load.Name == "transfer" || load.Name == "audit") && len(g.config.Groups) > 0 {
			return fmt.Errorf("the %s load spans the groups: leave --groups out", load.Name)
		}
		if slices.Contains(paddingLoads, load.Name) && len(g.padding) == 0 {
			return fmt.Errorf("the %s load needs padding tables: load the shop with --tables", load.Name)
		}
	}
	return nil
}

func (g *Generator) addClients(load Load, queue <-chan history.Time) error {
	dsns := g.config.Routers
	if load.Name == "direct" {
		dsns = g.config.Stores
	}
	targets, err := parseTargets(dsns, g.config.Literals)
	if err != nil {
		return err
	}
	for _, target := range targets {
		dayLogin(load.Name, target)
	}
	var shared float64
	for _, l := range g.config.Loads {
		if l.Conns == 0 {
			shared += l.Rate
		}
	}
	conns := load.Conns
	if conns == 0 {
		conns = max(minConns, 2*len(dsns), int(float64(g.config.Conns)*load.Rate/shared))
	}
	for i := range conns {
		g.clients = append(g.clients, newClient(g, load, queue, &link{targets: targets, home: i % len(targets)}))
	}
	return nil
}

func (g *Generator) connect(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectAtOnce)
	for _, c := range g.clients {
		group.Go(func() error { return c.link.dial(ctx, c.link.home, defaultTimeout) })
	}
	err := group.Wait()
	if err != nil {
		for _, c := range g.clients {
			c.link.close()
		}
	}
	return err
}

// schedule queues the due time of each arrival. If it runs late it catches up, and the delay counts as latency.
func (g *Generator) schedule(ctx context.Context, stream int, rate float64, queue chan<- history.Time) {
	defer close(queue)
	random := rand.New(rand.NewPCG(g.config.Seed, uint64(g.config.Generator<<32|stream)))
	for due := g.record.Start; ; {
		gap := random.ExpFloat64()
		if g.config.Loads[stream].Name == "purchase" {
			gap = 1 // waves are so few that a random gap would pass for a stall
		}
		due += history.Time(gap / rate * float64(time.Second))
		if into := due.Sub(g.record.Start); into < g.config.Ramp && random.Int64N(int64(g.config.Ramp)) > int64(into) {
			continue
		}
		if wait := due.Sub(g.Now()); ctx.Err() != nil || wait > 0 && !sleep.For(ctx, wait) {
			return
		}
		queue <- due
		switch g.config.Loads[stream].Name {
		case "flash":
			for range g.crowd.coming.Swap(0) {
				queue <- due
			}
		case "purchase":
			for range waveSize - 1 {
				queue <- due
			}
		}
	}
}

// Now reads the record's clock.
func (g *Generator) Now() history.Time {
	return history.Time(g.epoch.UnixNano() + int64(time.Since(g.epoch)))
}

// newRef returns a rising number that no other generator or earlier run has used.
func (g *Generator) newRef() int64 {
	for {
		last := g.lastRef.Load()
		next := max(last+1, int64(g.Now())/int64(time.Microsecond))
		if g.lastRef.CompareAndSwap(last, next) {
			return next*Generators + int64(g.config.Generator)
		}
	}
}

// Orders is the number of checkouts acknowledged so far.
func (g *Generator) Orders() int64 { return g.orders.Load() }

// Mark notes that an event begins. The returned function notes its end.
func (g *Generator) Mark(kind history.EventKind, name, target string) (end func()) {
	start := g.Now()
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.record.Events = append(g.record.Events, history.Event{Kind: kind, Name: name, Target: target, Start: start, End: g.Now()})
	}
}

// Recall has each client that has left its own router go back before its next operation. Otherwise all could still be
// on one router when that is lost in turn.
func (g *Generator) Recall() { g.recalled.Store(int64(time.Since(g.epoch))) }

// HoldDirect disconnects the direct writers, and drops their arrivals until release is first called.
func (g *Generator) HoldDirect() (release func()) {
	g.directGate.Lock()
	for _, c := range g.clients {
		if c.load.Name == "direct" {
			c.link.close()
		}
	}
	return sync.OnceFunc(g.directGate.Unlock)
}

// Stop ends the arrivals, waits for those under way, and returns the record.
func (g *Generator) Stop() *history.Record {
	g.record.End = g.Now()
	g.stop()
	g.running.Wait()
	for _, c := range g.clients {
		g.record.Ops = append(g.record.Ops, c.ops...)
		c.ops = nil
		c.link.close()
	}
	slices.SortFunc(g.record.Ops, func(a, b history.Op) int { return cmp.Compare(a.Due, b.Due) })
	return &g.record
}
