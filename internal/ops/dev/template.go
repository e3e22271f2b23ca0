package dev

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/store"
)

// template is a directory with the stopped nodes of a new cluster, and their secret. Copying those saves running initdb and
// installing cleave's SQL.
type template struct {
	dir   string
	found bool
}

// adoptTemplate gives a cluster that is being made the secret of its template, if there is one yet. It returns nil for stores
// of several nodes, whose first election is part of what is tried.
func adoptTemplate(templates string, c *config.Cluster) *template {
	if templates == "" || c.SecretFile != "" {
		return nil
	}
	kind := []any{c.PGBin, c.Database}
	for _, s := range c.Stores {
		if len(s.Nodes) != 1 || !store.IsLoopback(s.Nodes[0].Postgres) {
			return nil
		}
		kind = append(kind, s.Name, s.Nodes[0].Name, s.Settings, s.Text)
	}
	text, _ := json.Marshal(kind)
	t := &template{dir: filepath.Join(templates, fmt.Sprintf("%.8x", sha256.Sum256(text)))}
	if text, err := os.ReadFile(filepath.Join(t.dir, "secret")); err == nil {
		t.found, c.Secret = true, secret.Secret(text)
	}
	return t
}

// fill leaves a new cluster with the stopped nodes of its template, if it has one.
func (t *template) fill(ctx context.Context, c *Cluster) error {
	switch {
	case t == nil:
		return nil
	case !t.found:
		return t.makeFrom(ctx, c)
	}
	return each(c.Names(config.RoleNode), func(name string) error { return copyDir(ctx, filepath.Join(t.dir, name), c.DataDir(name)) })
}

// makeFrom creates a new cluster's stores, and leaves them stopped. If several clusters do so at once, the first one's stay.
func (t *template) makeFrom(ctx context.Context, c *Cluster) error {
	nodes := c.Names(config.RoleNode)
	if err := c.startAll(nodes); err != nil {
		return err
	}
	if err := c.await(ctx, nodes, c.storesReady); err != nil {
		return err
	}
	if err := errors.Join(c.install(ctx), each(nodes, c.Stop)); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(t.dir), "draft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	err = each(nodes, func(name string) error { return copyDir(ctx, c.DataDir(name), filepath.Join(draft, name)) })
	if err = errors.Join(err, os.WriteFile(filepath.Join(draft, "secret"), []byte(c.Config.Secret), 0o600)); err != nil {
		return err
	}
	if err := os.Rename(draft, t.dir); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func copyDir(ctx context.Context, from, to string) error {
	if out, err := exec.CommandContext(ctx, "cp", "-aT", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", from, err, out)
	}
	return nil
}
