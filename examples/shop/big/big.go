// Package big moves one table of any size under skewed writes, through crashes, a flip and a reversal, and compares both copies
// with the writers' own record. Its rows are as narrow as can be, so that 900 million fit one machine twice.
package big

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"time"

	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/ops/dev"
)

// The stores, and the name of the table and of its group.
const (
	source = "source"
	target = "target"
	table  = "big"
)

// Options describe a run.
type Options struct {
	Cleave    string
	Rows      int
	Rate      int           // rows written a second
	Together  int           // rows in each statement
	Nodes     int           // in each store
	TargetDir string        // the source is in the temporary directory
	Steady    time.Duration // how long the writers run between two steps
	Behind    time.Duration // how long the relay is paused, if at all
	Kills     bool
	Plant     bool              // damage the follower's copy, to see the run fail
	Settings  map[string]string // for both stores
	KeepIn    string
}

// run is one run's state.
type run struct {
	Options
	*rig.Rig
	steps   *steps
	writers *writers
}

// Run starts a cluster, does it all, and fails if any answer or row is wrong.
func Run(ctx context.Context, out io.Writer, o Options) error {
	apart, err := os.MkdirTemp(o.TargetDir, "cleave-big-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(apart)
	if err := errors.Join(os.Chmod(apart, 0o711), o.requireRoom(apart)); err != nil {
		return err
	}
	cluster := dev.Options{
		Shape: dev.Shape{Stores: []string{source, target}, Nodes: o.Nodes}, Launch: dev.Launch{Binary: o.Cleave},
		Settings: map[string]string{
			"shared_buffers": fmt.Sprintf("%dMB", o.megabytes(storedBytes)), "max_wal_size": fmt.Sprintf("%dMB", o.megabytes(loggedBytes)),
			"max_worker_processes": "16", "max_parallel_workers": "16",
		},
		Edit: func(c *config.Cluster) {
			for i, n := range c.Stores[1].Nodes {
				c.Stores[1].Nodes[i].Dir = filepath.Join(apart, n.Name)
			}
		},
	}
	maps.Copy(cluster.Settings, o.Settings)
	return rig.With(ctx, cluster, func(cluster *rig.Rig) ([]*history.Record, error) {
		cluster.KeepIn = o.KeepIn
		for _, n := range cluster.Config.Stores[1].Nodes { // by which a node's PostgreSQL is found
			if err := os.Symlink(n.Dir, cluster.DataDir(n.Name)); err != nil {
				return nil, err
			}
		}
		r := &run{Options: o, Rig: cluster, writers: newWriters(o)}
		r.steps = watchSteps(out, cluster.Cluster, r.writers)
		defer r.steps.close()
		return nil, r.play(ctx, apart)
	})
}

func (r *run) play(ctx context.Context, apart string) error {
	if err := r.fill(ctx, apart); err != nil {
		return err
	}
	if err := r.command(ctx, "group", "create", table, "--owner", table+"-team", "--tables", table); err != nil {
		return err
	}
	watching, stop := context.WithCancel(ctx)
	go r.keepRoom(watching, os.TempDir(), apart)
	err := r.writers.during(ctx, r.RouterDSNs(), r.moveAndFlip)
	if stop(); err != nil {
		return err
	}
	for _, owner := range []string{source, target} {
		if owner == target {
			if err := r.turn(ctx, "flip"); err != nil {
				return err
			}
		}
		r.steps.begin("compare the " + owner)
		if err := r.writers.compare(ctx, r.RouterDSNs()[0]); err != nil {
			return fmt.Errorf("the rows in the %s: %w", owner, err)
		}
	}
	r.steps.begin("finish")
	if err := r.command(ctx, "finish", table); err != nil {
		return err
	}
	r.steps.begin("")
	r.steps.say("both copies have the %d rows that the writers recorded; %s", r.writers.rows(), r.writers.summary())
	return nil
}

func (r *run) moveAndFlip(ctx context.Context) error {
	steady := func(name string) {
		r.steps.begin(name)
		sleep.For(ctx, r.Steady)
	}
	steady("before the move")
	if err := r.move(ctx); err != nil {
		return err
	}
	steady("following")
	if r.Behind > 0 {
		if err := r.fallBehind(ctx); err != nil {
			return err
		}
	}
	if err := r.turn(ctx, "flip"); err != nil {
		return err
	}
	steady("flipped")
	if err := r.turn(ctx, "reverse"); err != nil {
		return err
	}
	steady("reversed")
	if r.Plant {
		return r.plant(ctx)
	}
	return nil
}

// turn flips or reverses.
func (r *run) turn(ctx context.Context, verb string) error {
	r.steps.begin(verb)
	if err := r.command(ctx, verb, table); err != nil {
		return err
	}
	g, err := r.group(ctx)
	r.steps.say("the %s stalled writers for %.0f ms", verb, g.LastStallMS)
	return err
}

// command has no limit on its time.
func (r *run) command(ctx context.Context, args ...string) error {
	cmd, err := r.Command(ctx, args...)
	if err != nil {
		return err
	}
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("cleave %s: %w\n%s", args[0], cmp.Or(context.Cause(ctx), err), out[max(len(out)-2000, 0):])
	}
	return nil
}

// plant loses one write in the follower, as a faulty relay would.
func (r *run) plant(ctx context.Context) error {
	r.steps.say("planting a fault in the target")
	return execute(ctx, r.StoreDSNs()[1], `SELECT cleave.act_as_relay()`, `UPDATE public.big SET version = 0 WHERE id = (SELECT max(id) FROM public.big WHERE version = 1)`)
}

func gigabytes(bytes int) float64 { return float64(bytes) / 1e9 }
