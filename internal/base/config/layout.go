package config

import (
	"net"
	"path/filepath"
	"strconv"
)

// Layout describes a regular cluster, with three control members, two coordinators and two movers.
type Layout struct {
	Hosts    []string // each role's processes are spread over them
	BasePort int      // the first router's; every other address takes the next port
	DataDir  string
	Stores   []string
	Nodes    int // in each store
	Routers  int
}

const (
	layoutControl      = 3
	layoutCoordinators = 2
	layoutMovers       = 2
)

// Ports is how many ports the layout takes.
func (l Layout) Ports() int {
	return 2*l.Routers + 3*len(l.Stores)*l.Nodes + 3*layoutControl + 2*layoutCoordinators + layoutMovers
}

// Cluster names the processes STORE-1, router-1 and so on. The database and the secret are left to the caller.
func (l Layout) Cluster() *Cluster {
	port := l.BasePort - 1
	addr := func(i int) string {
		port++
		return net.JoinHostPort(l.Hosts[i%len(l.Hosts)], strconv.Itoa(port))
	}
	name := func(prefix string, i int) string { return prefix + "-" + strconv.Itoa(i+1) }

	c := &Cluster{Version: Version}
	for i := range l.Routers {
		c.Routers = append(c.Routers, Router{Name: name(RoleRouter, i), Addr: addr(i)})
	}
	for i := range c.Routers {
		c.Routers[i].HTTP = addr(i)
	}
	for i := range layoutControl {
		n := name(RoleControl, i)
		c.Control = append(c.Control, Control{Name: n, HTTP: addr(i), Addr: addr(i), Peer: addr(i), Dir: filepath.Join(l.DataDir, n)})
	}
	for i := range layoutCoordinators {
		c.Coordinators = append(c.Coordinators, Process{Name: name(RoleCoordinator, i), Addr: addr(i + 1), HTTP: addr(i + 1)})
	}
	for i := range layoutMovers {
		c.Movers = append(c.Movers, Process{Name: name(RoleMover, i), HTTP: addr(i + 2)})
	}
	for _, store := range l.Stores {
		s := Store{Name: store}
		for i := range l.Nodes {
			n := name(store, i)
			s.Nodes = append(s.Nodes, Node{Name: n, Postgres: addr(i), Addr: addr(i), HTTP: addr(i), Dir: filepath.Join(l.DataDir, n)})
		}
		c.Stores = append(c.Stores, s)
	}
	return c
}
