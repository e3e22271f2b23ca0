package dev

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v4"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/pgbin"
)

// AnyPort as a base port asks for unused ports, which no other dev cluster takes while the caller runs.
const AnyPort = -1

// Shape is what is fixed when a cluster is created. Zero values take the defaults.
//
// Processes are named STORE-1, router-1, coordinator-1, mover-1, control-1 and so on.
type Shape struct {
	Stores   []string `json:"stores"`
	Nodes    int      `json:"nodes"` // in each store
	Routers  int      `json:"routers"`
	BasePort int      `json:"base_port"` // the first router's; all others follow it
	PGBin    string   `json:"pg_bin"`
}

// Defaults is the shape of a cluster for which nothing was asked.
var Defaults = Shape{Stores: []string{"shared", "orders", "inventory", "billing"}, Nodes: 3, Routers: 2, BasePort: 7400}

// or fills the zero values from other.
func (s Shape) or(other Shape) Shape {
	if len(s.Stores) == 0 {
		s.Stores = other.Stores
	}
	s.Nodes, s.Routers = cmp.Or(s.Nodes, other.Nodes), cmp.Or(s.Routers, other.Routers)
	s.BasePort, s.PGBin = cmp.Or(s.BasePort, other.BasePort), cmp.Or(s.PGBin, other.PGBin)
	return s
}

// accepts says whether a request can be met by an existing cluster of this shape.
func (s Shape) accepts(asked Shape) bool {
	asked = asked.or(s)
	return slices.Equal(s.Stores, asked.Stores) && s.Nodes == asked.Nodes && s.Routers == asked.Routers &&
		(s.BasePort == asked.BasePort || asked.BasePort == AnyPort) && s.PGBin == asked.PGBin
}

func (s Shape) layout(dataDir string) config.Layout {
	return config.Layout{Hosts: []string{loopbackHost}, BasePort: s.BasePort, DataDir: dataDir, Stores: s.Stores, Nodes: s.Nodes, Routers: s.Routers}
}

func (s Shape) validate() error {
	if s.Nodes < 1 || s.Routers < 1 || s.BasePort < AnyPort || s.BasePort+s.layout("").Ports() > 65536 {
		return errors.New("a cluster needs at least one router, one node a store, and ports between 1 and 65535")
	}
	return nil
}

func create(dir string, o Options) (c *Cluster, err error) {
	shape := o.or(Defaults)
	ports := shape.layout("").Ports()
	if err := shape.validate(); err != nil {
		return nil, err
	}
	bin, err := pgbin.Find(shape.PGBin)
	if err != nil {
		return nil, err
	}
	shape.PGBin = string(bin)
	c = in(dir)
	c.state = state{Format: format, Password: rand.Text()}
	if _, err := os.Stat(c.ConfigPath()); err == nil {
		return nil, fmt.Errorf("%s is not a dev cluster's file; choose another directory", c.ConfigPath())
	}
	if shape.BasePort == AnyPort {
		shape.BasePort, c.releasePorts, err = ReservePorts(ports)
	} else {
		err = checkPorts(shape.BasePort, ports)
	}
	if err != nil {
		return nil, err
	}
	c.state.Shape, c.state.DataDir = shape, c.chooseDataDir()
	if c.state.Verifier, err = auth.Verifier(c.state.Password, rand.Text()); err != nil {
		return nil, err
	}
	c.Config = shape.layout(c.state.DataDir).Cluster()
	c.Config.Database, c.Config.Secret, c.Config.PGBin = Database, secret.New(), shape.PGBin
	for i := range c.Config.Stores {
		c.Config.Stores[i].Settings = o.Settings
	}
	if o.OneControl {
		c.Config.Control = c.Config.Control[:1]
	}
	if o.Edit != nil {
		o.Edit(c.Config)
	}
	c.template = adoptTemplate(o.Templates, c.Config)
	return c, c.save()
}

// chooseDataDir keeps the data in the cluster's directory, unless PostgreSQL's user could not get there.
func (c *Cluster) chooseDataDir() string {
	resolved, _ := filepath.EvalSymlinks(c.Dir)
	if os.Geteuid() != 0 || openToAll(filepath.Dir(c.Dir)) && openToAll(filepath.Dir(resolved)) {
		return c.path("data")
	}
	return "/var/tmp/cleave-dev-" + rand.Text()
}

func openToAll(dir string) bool {
	info, err := os.Stat(dir)
	return err == nil && info.Mode()&0o001 != 0 && (dir == "/" || openToAll(filepath.Dir(dir)))
}

func (c *Cluster) save() error {
	configText, err := yaml.Marshal(c.Config)
	if err != nil {
		return err
	}
	if _, err := config.Parse(c.ConfigPath(), configText); err != nil {
		return fmt.Errorf("these options make no valid cluster: %w", err)
	}
	c.state.Home = c.Dir
	stateText, err := json.MarshalIndent(c.state, "", "  ")
	if err != nil {
		return err
	}
	if err := c.makeDirs(); err != nil {
		return err
	}
	if err := writeDurably(c.ConfigPath(), configText); err != nil {
		return err
	}
	return writeDurably(c.path(stateFile), stateText)
}

// writeDurably writes a file without which the cluster could not start again after a loss of power.
func writeDurably(path string, text []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	return errors.Join(err, f.Sync(), f.Close())
}

func (c *Cluster) makeDirs() error {
	if _, err := os.Lstat(c.path("data")); err == nil {
		return fmt.Errorf("%s exists and is not a dev cluster's; choose another directory", c.path("data"))
	}
	err := errors.Join(os.Mkdir(c.state.DataDir, 0o700), os.MkdirAll(c.path("logs"), 0o700), os.MkdirAll(c.path("pids"), 0o700))
	switch {
	case err != nil || os.Geteuid() != 0:
		return err
	case c.state.DataDir != c.path("data"):
		return errors.Join(letThrough(c.state.DataDir), os.Symlink(c.state.DataDir, c.path("data")))
	}
	return errors.Join(letThrough(c.state.DataDir), letThrough(c.Dir))
}

// letThrough allows other users, PostgreSQL's among them, to pass through a directory but not to list it.
func letThrough(dir string) error {
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	return os.Chmod(dir, info.Mode()|0o011)
}
