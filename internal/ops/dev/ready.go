package dev

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/config"
	"cleave/internal/node"
	"cleave/internal/serve"
	"cleave/internal/store"
)

const (
	readyTimeout = 3 * time.Minute
	probeTimeout = 2 * time.Second
	longestProbe = 16 * time.Second
	pollEvery    = 50 * time.Millisecond
)

// AwaitReady returns once every store has a primary and all its nodes vote, and every other process is ready.
// It fails at once if a process is not running.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	return c.awaitReady(ctx, c.Names(""))
}

func (c *Cluster) awaitReady(ctx context.Context, names []string) error {
	var ready sync.Map
	return c.await(ctx, names, func(ctx context.Context) error { return c.ready(ctx, names, &ready) })
}

// ready asks all members at once, but those that it has found ready. In turn they would share one timeout, which a busy machine uses up however often it is tried.
func (c *Cluster) ready(ctx context.Context, names []string, found *sync.Map) error {
	var probes errgroup.Group
	for _, m := range c.Config.Members() {
		if _, ready := found.Load(m.Name); !ready && slices.Contains(names, m.Name) && m.Role != config.RoleNode && m.HTTP != "" {
			probes.Go(func() error {
				if err := serve.CheckReady(ctx, c.Config, m); err != nil {
					return fmt.Errorf("%s: %w", m.Name, err)
				}
				found.Store(m.Name, nil)
				return nil
			})
		}
	}
	probes.Go(func() error { return c.storesReady(ctx) })
	return probes.Wait()
}

// AwaitRunning returns once a process answers on its HTTP address, and fails if it ends first.
func (c *Cluster) AwaitRunning(ctx context.Context, name string) error {
	m, err := c.Config.Member("", name)
	if err != nil || m.HTTP == "" {
		return err
	}
	return c.await(ctx, []string{name}, func(ctx context.Context) error {
		_, err := serve.Identify(ctx, c.Config, m)
		return err
	})
}

// await polls check, for as long as the named processes run.
func (c *Cluster) await(ctx context.Context, names []string, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for patience := probeTimeout; ; {
		for _, name := range names {
			if c.PID(name) == 0 {
				return fmt.Errorf("%s is not running; the end of %s:\n%s", name, c.LogPath(name), c.LogTail(name, 10))
			}
		}
		probe, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		err := check(probe)
		if probe.Err() != nil { // the machine may be too busy to answer in that time
			patience = min(2*patience, longestProbe)
		}
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the cluster is not ready (%w); see the logs in %s: %w", context.Cause(ctx), c.path("logs"), err)
		case <-time.After(pollEvery):
		}
	}
}

func (c *Cluster) storesReady(ctx context.Context) error {
	for _, s := range c.Config.Stores {
		hasPrimary, terms := s.External != "", map[uint64]bool{}
		for _, n := range s.Nodes {
			report, err := node.Status(ctx, c.Config, n)
			if err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			if !report.Voting || report.Role == node.Joining {
				return fmt.Errorf("%s has not caught up: %s", n.Name, report.Detail)
			}
			if terms[report.Term] = true; len(terms) > 1 { // a primary that has just woken still thinks that it has a vote
				return fmt.Errorf("the nodes of store %s are in different terms", s.Name)
			}
			hasPrimary = hasPrimary || report.Role == node.Primary
		}
		if !hasPrimary {
			return fmt.Errorf("store %s has no primary", s.Name)
		}
	}
	return nil
}

// Primary waits until a store has a primary, and returns the one with the highest term among those that answer.
func (c *Cluster) Primary(ctx context.Context, storeName string) (config.Node, error) {
	var primary config.Node
	err := c.await(ctx, nil, func(ctx context.Context) error {
		var term uint64
		for _, s := range c.Config.Stores {
			for _, n := range s.Nodes {
				if s.Name != storeName || c.Paused(n.Name) {
					continue
				}
				if r, err := node.Status(ctx, c.Config, n); err == nil && r.Role == node.Primary && r.Term >= term {
					primary, term = n, r.Term
				}
			}
		}
		if primary.Name == "" {
			return errors.New("no node is the primary of " + storeName)
		}
		return nil
	})
	return primary, err
}

// createUser uses nothing that cleave installs in a store, so it suits every release. Several machines may run it at once.
func (c *Cluster) createUser(ctx context.Context) error {
	create := fmt.Sprintf(`CREATE ROLE %s LOGIN SUPERUSER PASSWORD '%s'`, pgx.Identifier{c.user}.Sanitize(), c.state.Verifier)
	if slices.ContainsFunc(c.Config.Stores, func(s config.Store) bool { return len(s.Nodes) > 0 && !store.IsLoopback(s.Nodes[0].Postgres) }) {
		create += fmt.Sprintf(`; DO $$ BEGIN CREATE ROLE %s; EXCEPTION WHEN duplicate_object THEN END $$; GRANT %[1]s TO %s`,
			store.DirectRole, pgx.Identifier{c.user}.Sanitize())
	}
	for _, s := range c.Config.Stores {
		err := c.await(ctx, nil, func(ctx context.Context) error {
			conn, err := c.connectToPrimary(ctx, s)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			if err = conn.QueryRow(ctx, `SELECT FROM pg_roles WHERE rolname = $1`, c.user).Scan(); errors.Is(err, pgx.ErrNoRows) {
				_, err = conn.Exec(ctx, create)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) connectToPrimary(ctx context.Context, s config.Store) (*pgx.Conn, error) {
	dsn := s.External
	if dsn == "" {
		var addrs []string
		for _, n := range s.Nodes {
			addrs = append(addrs, n.Postgres)
		}
		dsn = strings.Replace(store.NodeURL(c.Config, addrs[0]), addrs[0], strings.Join(addrs, ","), 1)
	}
	parsed, err := store.ParseURL(dsn)
	if err != nil {
		return nil, err
	}
	target := parsed.ConnConfig
	target.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	return pgx.ConnectConfig(ctx, target)
}
