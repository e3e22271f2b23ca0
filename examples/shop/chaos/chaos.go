// Package chaos strikes a cluster with seeded faults while the shop trades and its groups keep moving,
// and judges the clients' record afterwards.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/examples/shop/schema"
	"cleave/examples/shop/traffic"
	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/ops/dev"
)

// Options describe a run. The seed fixes the faults and the arrivals, though not how they interleave.
type Options struct {
	Cleave  string // the program
	Seed    uint64
	Rounds  int
	Routers int // 0 for the usual number
	Faults  []string
	Targets []string
	Pairs   float64   // the share of rounds with two faults
	Rate    float64   // orders a second
	Plain   bool      // load the plain shop
	Sale    bool      // the traffic is a flash sale, the groups only flip and reverse, and every other round strikes in a flip
	Day     bool      // add a sale day: see traffic.DayLoads and type day
	Points  int       // how many of a day's restore points to restore, evenly spread; 0 for all
	Until   time.Time // if set, no round begins later
	KeepIn  string    // a directory for the logs and the record; empty to keep them only after a failure
}

// saleProbes is the rate of each probe beside a sale.
const saleProbes = 5

type harness struct {
	Options
	log     io.Writer
	kinds   []*kind
	points  string // directory of armed crash points
	network *network
	disks   *disks
	clocks  clocks
	brakes  brakes
	day     *day // nil on other days
	rig     *rig.Rig
	traffic *traffic.Generator
	mover   *mover
	paired  bool // this round has two faults
	midFlip int  // rounds so far that began while a flip held writes

	longestDoubt time.Duration // that a participant stayed prepared while one router or coordinator was lost
}

// Run plays the rounds and writes its progress to log. It returns the report, if it got that far, even with an error.
// If a kind of fault needs root, it restarts the program first; see Isolate.
func Run(ctx context.Context, log io.Writer, o Options) (report *Report, err error) {
	h := &harness{Options: o, log: log}
	if err := h.choose(); err != nil {
		return nil, err
	}
	isolated := slices.ContainsFunc(h.kinds, func(k *kind) bool { return k.needsRoot })
	if isolated {
		if err := Isolate(); err != nil {
			return nil, err
		}
	}
	scratch, err := os.MkdirTemp("", "cleave-chaos-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	h.points, h.disks = filepath.Join(scratch, "points"), &disks{copies: filepath.Join(scratch, "disks")}
	if err := errors.Join(os.Mkdir(h.points, 0o700), os.Mkdir(h.disks.copies, 0o700)); err != nil {
		return nil, err
	}
	cluster := dev.Options{
		Shape:    dev.Shape{Routers: o.Routers},
		Launch:   dev.Launch{Binary: o.Cleave, Environ: []string{crashpoint.Env + "=" + h.points}},
		Settings: map[string]string{"shared_buffers": "64MB", "min_wal_size": "32MB", "max_wal_size": "128MB"},
	}
	if o.Sale {
		cluster.Settings = map[string]string{"max_wal_size": "1GB", "max_slot_wal_keep_size": "1GB"} // within a disk's image
	}
	var placeErr error
	if isolated {
		if h.network, err = newNetwork(scratch); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, placeErr, h.network.close()) }()
		cluster.Prefix, cluster.Edit = h.network.enter, func(c *config.Cluster) { placeErr = h.network.place(c) }
	}
	if slices.Contains(h.Faults, "clock-jump") {
		if h.clocks, err = newClocks(&cluster); err != nil {
			return nil, err
		}
		defer os.RemoveAll(string(h.clocks))
	}
	if slices.Contains(h.Faults, "slow-disk") {
		if h.brakes, err = newBrakes(&cluster); err != nil {
			return nil, err
		}
		defer os.RemoveAll(string(h.brakes))
	}
	if o.Day {
		h.day, cluster.Settings["wal_level"] = &day{harness: h}, "logical"
	}
	h.say("seed %d: starting the cluster", o.Seed)
	err = rig.With(ctx, cluster, func(r *rig.Rig) (records []*history.Record, err error) {
		h.rig, h.disks.cluster, r.KeepIn = r, r.Cluster, o.KeepIn
		defer func() { err = errors.Join(err, h.disks.unmount()) }()
		if err := h.prepare(ctx); err != nil {
			return nil, err
		}
		record, playErr := h.play(ctx)
		report, err = h.judge(ctx, record)
		if h.Sale {
			err = errors.Join(err, checkEachOrder(record, r.Names(config.RoleRouter)))
		}
		return []*history.Record{record}, errors.Join(playErr, err, checkLimits(record, r.Names(config.RoleRouter)))
	})
	if err != nil {
		err = fmt.Errorf("seed %d: %w", o.Seed, err)
	}
	return report, err
}

func (h *harness) choose() (err error) {
	if h.kinds, err = findKinds(h.Faults); err != nil {
		return err
	}
	for _, target := range h.Targets {
		if !slices.Contains(everyone, target) {
			return fmt.Errorf("no target is called %q: choose from %v", target, everyone)
		}
	}
	if info, err := os.Stat(cmp.Or(h.KeepIn, ".")); err != nil || !info.IsDir() {
		return fmt.Errorf("make the directory %s, or give --keep another", h.KeepIn)
	}
	for range plan(h.Seed, h.kinds, h.Targets, 0) {
		return traffic.Load{Name: "flash", Rate: h.Rate}.Validate()
	}
	return errors.New("none of these faults suits any of these targets")
}

func (h *harness) say(format string, args ...any) {
	fmt.Fprintf(h.log, "%s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// prepare loads the shop, saves the disks that will come back as old ones, and starts the traffic.
func (h *harness) prepare(ctx context.Context) error {
	if err := h.load(ctx); err != nil {
		return err
	}
	if err := h.saveDisks(ctx); err != nil {
		return err
	}
	if h.Day {
		if err := h.day.startFeed(ctx); err != nil {
			return err
		}
	}
	return h.trade(ctx)
}

func (h *harness) load(ctx context.Context) error {
	size := schema.Default
	size.Customers, size.Products, size.Orders, size.Tables = 2000, 2000, 2000, 11
	size.Plain, size.Day = h.Plain, h.Day
	if !h.Sale {
		size.Stock = int64(h.Rate) * int64(h.Rounds) / 2 // the hottest products sell out during the run
	}
	return h.rig.Load(ctx, size)
}

// trade declares the groups and starts the traffic.
func (h *harness) trade(ctx context.Context) (err error) {
	for _, g := range h.rig.Size.Groups() {
		if _, err := h.rig.Cleave(ctx, rig.Declare(g)...); err != nil {
			return err
		}
	}
	config := traffic.Config{
		Routers: h.rig.DSNs(), Stores: h.rig.StoreDSNs(), Conns: 64, Seed: h.Seed,
		// Arrivals that find no connection are dropped soon, so a stall is not followed by a backlog.
		Patience: 250 * time.Millisecond,
		Loads: append(traffic.Probes(h.Rate/10),
			traffic.Load{Name: "flash", Rate: h.Rate * 0.5}, traffic.Load{Name: "flash", Rate: h.Rate * 0.1, Style: "pipeline"},
			traffic.Load{Name: "uniform", Rate: h.Rate * 0.3}, traffic.Load{Name: "uniform", Rate: h.Rate * 0.1, Style: "for-update"},
			traffic.Load{Name: "revise", Rate: h.Rate / 4}, traffic.Load{Name: "point-read", Rate: h.Rate / 2}),
	}
	if h.Sale {
		config.Conns, config.Loads = 12, append(traffic.Probes(saleProbes), traffic.Load{Name: "flash", Rate: h.Rate, Conns: 32 + int(h.Rate/5)})
	}
	if h.Day {
		for i := range config.Loads {
			config.Loads[i].Rate /= 3
		}
		config.Conns, config.Loads = 32, append(config.Loads, traffic.DayLoads(h.Rate)...)
		config.Loads = append(config.Loads, traffic.Load{Name: "transfer", Rate: h.Rate / 12}, traffic.Load{Name: "audit", Rate: h.Rate / 24})
	}
	h.traffic, err = traffic.Start(ctx, config)
	return err
}

func (h *harness) saveDisks(ctx context.Context) error {
	h.disks.images = slices.Contains(h.Faults, "power-loss") || slices.Contains(h.Faults, "blackout")
	if err := h.rig.Down(); err != nil {
		return err
	}
	for _, name := range slices.Concat(h.rig.Names(config.RoleNode), h.rig.Names(config.RoleControl)) {
		err := h.disks.save(name)
		if err == nil && (h.disks.images || slices.Contains(h.Faults, "full-disk")) {
			err = h.disks.mount(name)
		}
		if err != nil {
			return err
		}
	}
	if h.Day {
		if err := h.day.arrange(ctx); err != nil {
			return err
		}
	}
	return h.revive(ctx)
}

// play runs the rounds while the groups move.
func (h *harness) play(ctx context.Context) (*history.Record, error) {
	h.mover = newMover(h)
	var moving sync.WaitGroup
	moving.Go(func() { h.mover.run(ctx) })
	if h.Day {
		moving.Go(func() { h.day.run(ctx) })
	}
	var err error
	played := 0
	for r := range plan(h.Seed, h.kinds, h.Targets, h.Pairs) {
		if played++; played > h.Rounds || !h.Until.IsZero() && time.Now().After(h.Until) {
			break
		}
		if h.Sale {
			r.midFlip = played%2 == 1
		}
		if h.Day && played == storeJoinsAt {
			if err = h.day.addStore(ctx); err != nil {
				break
			}
		}
		if err = h.round(ctx, played, r); err != nil {
			err = fmt.Errorf("round %d: %w", played, err)
			break
		}
	}
	close(h.mover.stop)
	moving.Wait()
	return h.traffic.Stop(), err
}
