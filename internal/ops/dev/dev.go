// Package dev runs a whole cluster on this machine, or this machine's part of one, with every role as its own process.
//
// A cluster's directory holds cluster.yaml, dev.json, logs/NAME.log, pids/NAME and data/NAME.
package dev

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/store"
)

// The superuser that applications log in as, and their database.
const (
	User     = "app"
	Database = "app"
)

const (
	format     = 1
	configFile = "cluster.yaml"
	stateFile  = "dev.json"
)

// ErrNoCluster means that a directory holds no dev cluster.
var ErrNoCluster = errors.New("there is no dev cluster")

// Cluster is a dev cluster, running or not. Its methods may be called concurrently, for different processes.
type Cluster struct {
	Dir    string
	Config *config.Cluster
	Launch

	state        state
	user         string // the applications' superuser
	configPath   string
	releasePorts func()
	template     *template // only while it is being made
}

// Launch says how processes are started.
type Launch struct {
	Binary   string   // the cleave program; by default this one
	Environ  []string // added to each process's environment
	Attached bool     // the processes are killed if the caller ends

	// AnyRelease has Up ask the program itself whether the cluster is ready, so that it may be an earlier release.
	AnyRelease bool

	// Prefix, if set, returns a command that runs the named process in its own place, as nsenter does.
	Prefix func(name string) []string
}

// state is the content of dev.json, which is written last when a cluster is created.
type state struct {
	Format   int    `json:"format"`
	Shape    Shape  `json:"shape"`
	Password string `json:"password"`
	Verifier string `json:"verifier"`
	DataDir  string `json:"data_dir"`
	Home     string `json:"home,omitempty"` // where the cluster was made; without it, the directory that holds its data

	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`

	Joined    bool     `json:"joined,omitempty"`    // it was made from a cluster file, not from a shape
	Elsewhere []string `json:"elsewhere,omitempty"` // the processes that run on other machines
}

// Open reads the cluster in dir, and starts nothing.
func Open(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c := in(dir)
	text, err := os.ReadFile(c.path(stateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s; `cleave dev up --dir %[2]s` makes one", ErrNoCluster, dir)
	}
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &c.state); err != nil {
		return nil, fmt.Errorf("%s: %w", c.path(stateFile), err)
	}
	if c.state.Format != format {
		return nil, fmt.Errorf("%s has format %d and this cleave reads format %d", c.path(stateFile), c.state.Format, format)
	}
	if err := c.requireInPlace(); err != nil {
		return nil, err
	}
	if c.Config, err = config.Load(c.ConfigPath()); err != nil {
		return nil, err
	}
	return c, nil
}

// requireInPlace refuses a directory that was copied or renamed, since its files name the original's data and processes.
func (c *Cluster) requireInPlace() error {
	home := c.state.Home
	if home == "" && filepath.Base(c.state.DataDir) == "data" {
		home = filepath.Dir(c.state.DataDir)
	}
	here, _ := os.Stat(c.Dir)
	if there, _ := os.Stat(home); home != "" && !os.SameFile(here, there) {
		return fmt.Errorf("%s is a copy of the cluster that was made in %s, whose data its files name; move it there to use it, or delete it by hand", c.Dir, home)
	}
	return nil
}

func in(dir string) *Cluster {
	return &Cluster{Dir: dir, user: User, configPath: filepath.Join(dir, configFile)}
}

// Attach is for a cluster that runs elsewhere, so its processes cannot be started, stopped or awaited.
// It creates the given superuser in every store, unless that role exists. An empty password is derived from the secret.
func Attach(ctx context.Context, configPath, user, password string) (c *Cluster, err error) {
	c = &Cluster{user: user, configPath: configPath}
	if c.Config, err = config.Load(configPath); err != nil {
		return nil, err
	}
	if err := c.shareLogin(password); err != nil {
		return nil, err
	}
	return c, c.createUser(ctx)
}

func (c *Cluster) path(parts ...string) string { return filepath.Join(c.Dir, filepath.Join(parts...)) }

// ConfigPath is the cluster file.
func (c *Cluster) ConfigPath() string { return c.configPath }

// LogPath is the file that a process writes its log to, over all its runs.
func (c *Cluster) LogPath(name string) string { return c.path("logs", name+".log") }

// DataDir is the directory of a node or a control member.
func (c *Cluster) DataDir(name string) string { return filepath.Join(c.state.DataDir, name) }

// DSN is the application user's connection URL for a router's or a node's address.
func (c *Cluster) DSN(addr string) string {
	u := url.URL{Scheme: "postgres", User: url.UserPassword(c.user, c.state.Password), Host: addr, Path: c.Config.Database, RawQuery: "sslmode=disable"}
	isRouter := slices.ContainsFunc(c.Config.Routers, func(r config.Router) bool { return r.Addr == addr })
	if first, _, _ := strings.Cut(addr, ","); !isRouter && !store.IsLoopback(first) {
		u.RawQuery = "sslmode=prefer" // a node demands TLS
	}
	return u.String()
}

// RouterDSNs has the connection URL of each router.
func (c *Cluster) RouterDSNs() []string {
	var dsns []string
	for _, r := range c.Config.Routers {
		dsns = append(dsns, c.DSN(r.Addr))
	}
	return dsns
}

// Env returns NAME=value pairs that point cleave's commands at the cluster, and PostgreSQL's clients at its first router.
func (c *Cluster) Env() []string {
	env := []string{"CLEAVE_CONFIG=" + c.ConfigPath()}
	if len(c.Config.Routers) > 0 {
		host, port, _ := net.SplitHostPort(c.Config.Routers[0].Addr)
		env = append(env, "PGHOST="+host, "PGPORT="+port, "PGSSLMODE=disable")
	}
	return append(env, "PGUSER="+c.user, "PGPASSWORD="+c.state.Password, "PGDATABASE="+c.Config.Database)
}

// Names lists the processes of a role, or all if role is empty.
func (c *Cluster) Names(role string) []string {
	var names []string
	for _, m := range c.Config.Members() {
		if role == "" || m.Role == role {
			names = append(names, m.Name)
		}
	}
	return names
}
