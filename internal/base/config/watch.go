package config

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"cleave/internal/base/secret"
	"cleave/internal/base/sleep"
)

// A running process takes two things from an edited cluster file: which stores there are, and the secret.

const watchEvery = time.Second

// edition is the file as it was at one time.
type edition struct {
	*Cluster
	token    string
	replaced chan struct{}
}

// Watch makes Latest follow the file that c was loaded from, until ctx ends. It must come before any other use of c.
func (c *Cluster) Watch(ctx context.Context, path string) {
	c.edition, c.node = new(atomic.Pointer[edition]), new(atomic.Pointer[string])
	c.publish(c)
	read := c.stamp(path)
	go func() {
		var before, failure string
		for sleep.ToBeat(ctx, watchEvery) {
			now := c.Latest().stamp(path)
			if now != read && now == before { // and so is not being written
				if err := c.reload(path); err == nil {
					read, failure = now, ""
				} else if err.Error() != failure {
					failure = err.Error()
					slog.Warn("going on with the cluster file as it was", "error", err)
				}
			}
			before = now
		}
	}()
}

// KeepNode has a watched file ignored once it lacks the process's own node, whose store has been released and keeps its secret.
func (c *Cluster) KeepNode(name string) { c.node.Store(&name) }

// stamp changes with the cluster file, and with those that it names for its secrets.
func (c *Cluster) stamp(path string) (stamp string) {
	paths := []string{path, c.SecretFile}
	for _, s := range c.Stores {
		paths = append(paths, s.PasswordFile)
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			stamp += fmt.Sprintln(info.ModTime().UnixNano(), info.Size(), info.Mode())
		}
	}
	return stamp
}

func (c *Cluster) reload(path string) error {
	next, err := Load(path)
	if err != nil {
		return err
	}
	if next.Database != c.Database || next.Stores[0].Name != c.Stores[0].Name {
		return errors.New("it names another database or first store")
	}
	if name := c.node.Load(); name != nil {
		if _, err := next.Member(RoleNode, *name); err != nil {
			return err
		}
	}
	if !next.Secrets().WorksWith(c.Secrets()) {
		return errors.New("it has another secret; `cleave rotate-secret` changes that in steps, and a process that has missed one must be restarted")
	}
	next.edition, next.node = c.edition, c.node
	c.publish(next)
	slog.Info("the cluster file has changed")
	return nil
}

func (c *Cluster) publish(next *Cluster) {
	if old := c.edition.Swap(&edition{next, next.Secret.Token(), make(chan struct{})}); old != nil {
		close(old.replaced)
	}
}

// Latest returns the file as it is now, if it is watched.
func (c *Cluster) Latest() *Cluster {
	if c.edition == nil {
		return c
	}
	return c.edition.Load().Cluster
}

// Edited returns a channel that is closed when Latest next changes.
func (c *Cluster) Edited() <-chan struct{} {
	if c.edition == nil {
		return nil
	}
	return c.edition.Load().replaced
}

// Token is that of the latest secret.
func (c *Cluster) Token() string {
	if c.edition == nil {
		return c.Secret.Token()
	}
	return c.edition.Load().token
}

// Secrets are the latest.
func (c *Cluster) Secrets() secret.Ring {
	c = c.Latest()
	return secret.Ring{Previous: c.ring.Previous, InUse: c.Secret, Next: c.ring.Next}
}

// TLS is for both ends of a connection between cleave's processes.
func (c *Cluster) TLS() *tls.Config { return secret.TLS(c.Secrets) }

// With returns a copy that has one more store, and is not watched.
func (c *Cluster) With(s Store) *Cluster {
	more := *c
	more.Stores, more.edition = append(slices.Clip(c.Stores), s), nil
	return &more
}

// StoreNames lists the stores.
func (c *Cluster) StoreNames() (names []string) {
	for _, s := range c.Stores {
		names = append(names, s.Name)
	}
	return names
}
