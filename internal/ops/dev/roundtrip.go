package dev

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/ops/dev/delay"
)

// In a cluster with a round trip, the members listen on another loopback host. One more process has the addresses in the cluster file,
// and passes each connection on with a delay. The http addresses are left out, since they know a caller by its socket's owner.

// The bounds of a round trip, other than 0.
const (
	ShortestRoundTrip = 200 * time.Microsecond
	LongestRoundTrip  = 50 * time.Millisecond
)

const (
	networkName = "dev.network" // no member's name has a dot
	hiddenHost  = "127.99.0.1"
	rereadEvery = 100 * time.Millisecond
)

// startingNetwork keeps members that start together from starting one each.
var startingNetwork sync.Mutex

// RoundTrip is the delay that the cluster adds between any two processes and back.
func (c *Cluster) RoundTrip() time.Duration { return c.state.RoundTrip }

func checkRoundTrip(d *time.Duration) error {
	if d != nil && *d != 0 && (*d < ShortestRoundTrip || *d > LongestRoundTrip) {
		return fmt.Errorf("--round-trip must be between %v and %v, or 0 for none; %v is not", ShortestRoundTrip, LongestRoundTrip, *d)
	}
	return nil
}

// setRoundTrip keeps the last one if d is nil. A running network follows the change.
func (c *Cluster) setRoundTrip(d *time.Duration) error {
	if d == nil || *d == c.state.RoundTrip {
		return nil
	}
	if *d == 0 || c.state.RoundTrip == 0 {
		if c.anyRuns() {
			return fmt.Errorf("a running cluster cannot gain or lose its round trip; run `cleave dev down --dir %s` first", c.Dir)
		}
		if err := c.stopNetwork(); err != nil {
			return err
		}
	}
	c.state.RoundTrip = *d
	text, err := json.MarshalIndent(c.state, "", "  ")
	if err == nil {
		err = writeDurably(c.path(stateFile+".new"), text)
	}
	if err != nil {
		return err
	}
	return os.Rename(c.path(stateFile+".new"), c.path(stateFile))
}

// delayed returns the addresses that the network takes over.
func (c *Cluster) delayed() (all []netip.AddrPort) {
	add := func(addrs ...string) {
		for _, text := range addrs {
			if addr, err := netip.ParseAddrPort(text); err == nil && addr.Addr().String() == loopbackHost {
				all = append(all, addr)
			}
		}
	}
	for _, s := range c.Config.Stores {
		for _, n := range s.Nodes {
			add(n.Postgres, n.Addr)
		}
	}
	for _, r := range c.Config.Routers {
		add(r.Addr)
	}
	for _, p := range c.Config.Coordinators {
		add(p.Addr)
	}
	for _, m := range c.Config.Control {
		add(m.Addr, m.Peer)
	}
	return all
}

// startNetwork runs the process that delays, if the cluster should have one and lacks it.
func (c *Cluster) startNetwork() error {
	startingNetwork.Lock()
	defer startingNetwork.Unlock()
	if c.state.RoundTrip == 0 || c.PID(networkName) != 0 {
		return nil
	}
	if i := slices.IndexFunc(c.delayed(), delay.Listening); i >= 0 {
		return fmt.Errorf("the cluster needs %v, where another program listens", c.delayed()[i])
	}
	cmd, err := c.Command(context.Background(), "dev", "network", "--dir", c.Dir)
	if err != nil {
		return err
	}
	return c.spawn(networkName, cmd)
}

// listenHost is a member's variable for it.
func (c *Cluster) listenHost() string {
	if c.state.RoundTrip == 0 {
		return config.ListenHostEnv + "="
	}
	return config.ListenHostEnv + "=" + hiddenHost
}

func (c *Cluster) stopNetwork() error {
	return killAll(networkName, func() procs { return c.self(networkName) })
}

// RunNetwork is that process. It follows changes to the round trip and to the cluster file, until ctx ends.
func (c *Cluster) RunNetwork(ctx context.Context) error {
	debug.SetGCPercent(1000) // it keeps almost nothing, and would collect many times a second
	network, err := delay.New(c.state.RoundTrip, min(max(runtime.NumCPU()/4, 1), 8))
	if err != nil {
		return err
	}
	forwarded := map[netip.AddrPort]bool{}
	for read := ""; ctx.Err() == nil; sleep.For(ctx, rereadEvery) {
		version := modified(c.ConfigPath()) + modified(c.path(stateFile))
		if version == read {
			continue
		}
		read = version
		now, err := Open(c.Dir)
		if err != nil {
			slog.Warn("cannot read the cluster's files again", "error", err)
			continue
		}
		network.SetRoundTrip(now.state.RoundTrip)
		for _, addr := range now.delayed() {
			if !forwarded[addr] {
				forwarded[addr] = true
				go network.Forward(ctx, addr, netip.AddrPortFrom(netip.MustParseAddr(hiddenHost), addr.Port()))
			}
		}
	}
	return nil
}

func modified(path string) string {
	info, err := os.Stat(path)
	if err != nil {
		return ""
	}
	return fmt.Sprint(info.ModTime(), info.Size())
}
