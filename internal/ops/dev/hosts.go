package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/pg/auth"
)

// Spread returns the file of a new cluster on the given hosts, which should come strongest first.
//
// Each store's first node, each router, the first coordinator, the other nodes and the second coordinator take the next
// host in that order, going round if need be. Movers run beside the coordinators, and control members on the last hosts.
func Spread(shape Shape, hosts []string) (*config.Cluster, error) {
	shape = shape.or(Defaults)
	if err := shape.validate(); err != nil {
		return nil, err
	}
	if len(hosts) == 0 || len(slices.Compact(slices.Sorted(slices.Values(hosts)))) < len(hosts) {
		return nil, errors.New("name at least one host, and none twice")
	}
	c := shape.layout("data").Cluster()
	c.Database, c.Secret, c.PGBin = Database, secret.New(), shape.PGBin
	placed := map[string]string{}
	turn := 0
	place := func(name string, avoid ...string) {
		for len(avoid) < len(hosts) && slices.ContainsFunc(avoid, func(other string) bool { return placed[other] == hosts[turn%len(hosts)] }) {
			turn++
		}
		placed[name] = hosts[turn%len(hosts)]
		turn++
	}
	for _, s := range c.Stores {
		place(s.Nodes[0].Name)
	}
	for _, r := range c.Routers {
		place(r.Name)
	}
	place(c.Coordinators[0].Name)
	for _, s := range c.Stores {
		peers := []string{s.Nodes[0].Name}
		for _, n := range s.Nodes[1:] {
			place(n.Name, peers...)
			peers = append(peers, n.Name)
		}
	}
	place(c.Coordinators[1].Name, c.Coordinators[0].Name)
	for i, m := range c.Movers {
		placed[m.Name] = placed[c.Coordinators[i].Name]
	}
	for i, m := range c.Control {
		placed[m.Name] = hosts[len(hosts)-1-i%len(hosts)]
	}
	for name, p := range parts(c) {
		for _, addr := range p.addrs {
			_, port, _ := net.SplitHostPort(*addr)
			*addr = net.JoinHostPort(placed[name], port)
		}
	}
	return c, nil
}

// part points into a cluster file at one process's entry.
type part struct {
	addrs []*string // the first names its host
	dir   *string   // nil if it keeps no data
}

func parts(c *config.Cluster) map[string]part {
	all := map[string]part{}
	for _, s := range c.Stores {
		for i := range s.Nodes {
			n := &s.Nodes[i]
			all[n.Name] = part{[]*string{&n.Addr, &n.Postgres, &n.HTTP}, &n.Dir}
		}
	}
	for i := range c.Control {
		m := &c.Control[i]
		all[m.Name] = part{[]*string{&m.Addr, &m.Peer, &m.HTTP}, &m.Dir}
	}
	for i := range c.Routers {
		all[c.Routers[i].Name] = part{addrs: []*string{&c.Routers[i].Addr, &c.Routers[i].HTTP}}
	}
	for i := range c.Coordinators {
		all[c.Coordinators[i].Name] = part{addrs: []*string{&c.Coordinators[i].Addr, &c.Coordinators[i].HTTP}}
	}
	for i := range c.Movers {
		all[c.Movers[i].Name] = part{addrs: []*string{&c.Movers[i].HTTP}}
	}
	return all
}

// Hosts returns the host of each process, by name.
func Hosts(c *config.Cluster) map[string]string {
	hosts := map[string]string{}
	for name, p := range parts(c) {
		hosts[name], _, _ = net.SplitHostPort(*p.addrs[0])
	}
	return hosts
}

func isThisMachine(host string) bool {
	l, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	return err == nil && l.Close() == nil
}

// Join makes dir this machine's part of the cluster in a file, unless it is that already, and starts what is not running
// of that part. It does not wait for the other machines. If host is empty, the part is all that has an address of this machine.
func Join(dir, configPath, host string, launch Launch) (*Cluster, error) {
	file, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	dir, lock, err := claimDir(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	c, err := Open(dir)
	switch {
	case errors.Is(err, ErrNoCluster):
		c, err = createPart(dir, file, host)
	case err == nil && c.Config.Secret != file.Secret:
		err = fmt.Errorf("%s holds another cluster; `cleave dev down --delete --dir %[1]s` removes it", dir)
	}
	if err != nil {
		return nil, err
	}
	c.Launch = launch
	return c, c.startAll(c.Here())
}

// createPart keeps its own copy of the file, in which this machine's data is in dir.
func createPart(dir string, file *config.Cluster, host string) (*Cluster, error) {
	c := in(dir)
	if _, err := os.Stat(c.ConfigPath()); err == nil {
		return nil, fmt.Errorf("%s is not a dev cluster's file; choose another directory", c.ConfigPath())
	}
	c.Config, c.state = file, state{Format: format, DataDir: c.chooseDataDir(), Joined: true}
	if err := c.shareLogin(""); err != nil {
		return nil, err
	}
	file.SecretFile = "" // Load has read it, and the stores' passwords
	for i := range file.Stores {
		file.Stores[i].PasswordFile = ""
	}
	entries, hosts := parts(file), Hosts(file)
	for _, name := range c.Names("") {
		if here := hosts[name] == host || host == "" && hosts[name] != "" && isThisMachine(hosts[name]); !here {
			c.state.Elsewhere = append(c.state.Elsewhere, name)
		} else if entry := entries[name]; entry.dir != nil {
			*entry.dir = c.DataDir(name)
		}
	}
	return c, c.save()
}

// shareLogin sets a password and a verifier on which all machines agree. The password, if empty, comes from the secret.
func (c *Cluster) shareLogin(password string) (err error) {
	c.state.Password = cmp.Or(password, c.Config.Secret.DevPassword())
	c.state.Verifier, err = auth.Verifier(c.state.Password, c.Config.Secret.DevSalt())
	return err
}

// Here lists the processes that run on this machine.
func (c *Cluster) Here() []string {
	return slices.DeleteFunc(c.Names(""), func(name string) bool { return slices.Contains(c.state.Elsewhere, name) })
}

// AwaitJoined returns once every machine's part is ready, and the applications' superuser exists.
func (c *Cluster) AwaitJoined(ctx context.Context) error {
	if err := c.await(ctx, c.Here(), c.whole); err != nil {
		return err
	}
	return c.createUser(ctx)
}

// claimDir makes a cluster's directory, and locks it until the returned file is closed.
func claimDir(dir string) (string, *os.File, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", nil, err
	}
	lock, err := lockDir(dir)
	return dir, lock, err
}
