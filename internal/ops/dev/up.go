package dev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/store"
)

// Options describe the cluster that Up brings up.
type Options struct {
	Shape
	Launch
	RoundTrip *time.Duration // nil keeps the cluster's last

	Settings map[string]string     // PostgreSQL settings for every store of a new cluster
	Edit     func(*config.Cluster) // changes a new cluster's file before it is written

	// Templates is a directory in which clusters of one build of cleave keep their new stores, for the next of their kind to copy.
	// Those then have one secret, so this is for tests.
	Templates string
	// OneControl leaves out two of a new cluster's control members, which take a seventh of the CPU time of an idle one.
	OneControl bool
}

// Up creates a cluster in dir unless there is one, starts whatever is not running, and returns once all is ready.
// If it fails, it stops what it started.
func Up(ctx context.Context, dir string, o Options) (*Cluster, error) {
	if err := checkRoundTrip(o.RoundTrip); err != nil {
		return nil, err
	}
	dir, lock, err := claimDir(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if o.PGBin != "" {
		if o.PGBin, err = filepath.Abs(o.PGBin); err != nil {
			return nil, err
		}
	}
	c, err := openOrCreate(dir, o)
	if err != nil {
		return nil, err
	}
	c.Launch = o.Launch
	if err := c.setRoundTrip(o.RoundTrip); err != nil {
		return nil, err
	}
	stopped := slices.DeleteFunc(c.Names(""), func(name string) bool { return c.PID(name) != 0 })
	if err := c.bringUp(ctx); err != nil {
		return nil, errors.Join(err, c.stopAll(stopped))
	}
	return c, nil
}

func lockDir(dir string) (*os.File, error) {
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another command is starting the cluster in %s; wait for it", dir), lock.Close())
	}
	return lock, nil
}

func openOrCreate(dir string, o Options) (*Cluster, error) {
	c, err := Open(dir)
	if errors.Is(err, ErrNoCluster) {
		return create(dir, o)
	}
	if err != nil {
		return nil, err
	}
	if c.state.Joined {
		return nil, fmt.Errorf("the cluster in %s was made by `cleave dev join`; start it with that", dir)
	}
	if s := c.state.Shape; !s.accepts(o.Shape) {
		return nil, fmt.Errorf("the cluster in %s was made with --stores %s --nodes %d --routers %d --base-port %d --pg-bin %s; "+
			"leave those options out, or choose another directory", dir, strings.Join(s.Stores, ","), s.Nodes, s.Routers, s.BasePort, s.PGBin)
	}
	return c, nil
}

func (c *Cluster) bringUp(ctx context.Context) error {
	if c.AnyRelease {
		if err := c.startAll(c.Here()); err != nil {
			return err
		}
		return c.AwaitJoined(ctx)
	}
	if err := c.template.fill(ctx, c); err != nil {
		return err
	}
	base := slices.Concat(c.Names(config.RoleControl), c.Names(config.RoleNode))
	if err := c.startAll(base); err != nil {
		return err
	}
	if err := c.await(ctx, base, c.storesReady); err != nil {
		return err
	}
	if err := c.install(ctx); err != nil {
		return err
	}
	if err := c.createUser(ctx); err != nil {
		return fmt.Errorf("create the user %s: %w", User, err)
	}
	names := slices.Concat(c.Names(config.RoleCoordinator), c.Names(config.RoleMover), c.Names(config.RoleRouter))
	for wave := range slices.Chunk(names, max(8, 2*runtime.GOMAXPROCS(0))) { // more would only take each other's cores, and time out
		if err := c.startAll(wave); err != nil {
			return err
		}
		if err := c.awaitReady(ctx, wave); err != nil {
			return err
		}
	}
	return c.AwaitReady(ctx)
}

// install has every store take cleave's SQL, which in a cluster of stores alone no process would give it.
func (c *Cluster) install(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	stores, err := store.Open(c.Config, nil)
	if err != nil {
		return err
	}
	defer stores.Close()
	for _, s := range stores.All() {
		_, err := s.Await(ctx)
		for isOutdated(err) && ctx.Err() == nil { // until a router has upgraded it
			if err := c.startAll(c.Names("")); err != nil {
				return err
			}
			_, err = s.Await(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func isOutdated(err error) bool {
	mismatch, ok := errors.AsType[*store.MismatchError](err)
	return ok && mismatch.Format != 0 && mismatch.Format < store.Format
}

func (c *Cluster) startAll(names []string) error {
	for _, name := range names {
		if err := c.Start(name); err != nil {
			return err
		}
	}
	return nil
}

// Down stops every process, paused ones included, and keeps the data.
func (c *Cluster) Down() error { return c.stopAll(c.Names("")) }

// stopAll stops the stores last, so that the other roles can finish their work.
func (c *Cluster) stopAll(names []string) error {
	var base, rest []string
	for _, name := range names {
		_ = c.Resume(name)
		if m, _ := c.Config.Member("", name); m.HoldsData() {
			base = append(base, name)
		} else {
			rest = append(rest, name)
		}
	}
	err := errors.Join(each(rest, c.Stop), each(base, c.Stop))
	if !c.anyRuns() {
		err = errors.Join(err, c.stopNetwork())
	}
	return err
}

// Destroy kills every process and deletes the cluster's files. It removes the directory if nothing else is in it.
func (c *Cluster) Destroy() error {
	if err := errors.Join(c.discard(c.Names("")), c.stopNetwork()); err != nil {
		return err
	}
	if c.releasePorts != nil {
		c.releasePorts()
	}
	own := []string{c.state.DataDir, c.path("data"), c.ConfigPath(), c.path(stateFile)}
	for _, name := range append(c.Names(""), networkName) {
		own = append(own, c.LogPath(name), c.pidPath(name))
	}
	err := each(own, os.RemoveAll)
	for _, dir := range []string{c.path("logs"), c.path("pids"), c.Dir} {
		_ = os.Remove(dir) // fails if it is not empty
	}
	return err
}

// each calls do for all names at once.
func each(names []string, do func(string) error) error {
	errs := make([]error, len(names))
	var calls sync.WaitGroup
	for i, name := range names {
		calls.Go(func() { errs[i] = do(name) })
	}
	calls.Wait()
	return errors.Join(errs...)
}
