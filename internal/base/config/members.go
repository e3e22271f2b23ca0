package config

import (
	"fmt"
	"net"
	"os"
	"strings"
)

// The roles, named as their commands are.
const (
	RoleControl     = "control"
	RoleNode        = "node"
	RoleCoordinator = "coordinator"
	RoleMover       = "mover"
	RoleRouter      = "router"
)

// Member is any process that the cluster file names. No two members share a name.
type Member struct {
	Role string
	Name string
	HTTP string
}

// HoldsData says whether the member has a directory. The others depend on those that do.
func (m Member) HoldsData() bool { return m.Role == RoleNode || m.Role == RoleControl }

// Members lists every process, in the order in which they are best started.
func (c *Cluster) Members() []Member {
	var all []Member
	for _, m := range c.Control {
		all = append(all, Member{RoleControl, m.Name, m.HTTP})
	}
	for _, s := range c.Stores {
		for _, n := range s.Nodes {
			all = append(all, Member{RoleNode, n.Name, n.HTTP})
		}
	}
	for _, p := range c.Coordinators {
		all = append(all, Member{RoleCoordinator, p.Name, p.HTTP})
	}
	for _, p := range c.Movers {
		all = append(all, Member{RoleMover, p.Name, p.HTTP})
	}
	for _, r := range c.Routers {
		all = append(all, Member{RoleRouter, r.Name, r.HTTP})
	}
	return all
}

// Member finds a process by role and name. An empty role matches every role.
func (c *Cluster) Member(role, name string) (Member, error) {
	var names []string
	for _, m := range c.Members() {
		if role != "" && m.Role != role {
			continue
		}
		if m.Name == name {
			return m, nil
		}
		names = append(names, m.Name)
	}
	if role == "" {
		role = "process"
	}
	return Member{}, fmt.Errorf("the cluster file has no %s named %q; it has [%s]", role, name, strings.Join(names, ", "))
}

// Listen returns the address on which to accept other members' calls to addr. A host name may resolve differently
// on its own machine, so a name listens on all interfaces.
func Listen(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	if host == "localhost" || net.ParseIP(host) != nil {
		return addr
	}
	return net.JoinHostPort("0.0.0.0", port)
}

// ListenHostEnv names a host that a member listens on in place of 127.0.0.1, because another process passes its connections on.
const ListenHostEnv = "CLEAVE_LISTEN_HOST"

// Bound returns where this process's own address is on its machine. It is not for http addresses.
func Bound(addr string) string {
	if host, port, _ := net.SplitHostPort(addr); host == "127.0.0.1" && os.Getenv(ListenHostEnv) != "" {
		return net.JoinHostPort(os.Getenv(ListenHostEnv), port)
	}
	return addr
}
