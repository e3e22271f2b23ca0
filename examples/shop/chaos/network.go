package chaos

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"cleave/internal/base/config"
)

// outerNamespace holds the network namespace that the program was started in, once it has left it.
const outerNamespace = "SHOP_OUTER_NAMESPACE"

// Isolate restarts this program in network and mount namespaces of its own, and returns only in them or with an error.
// So the machine's network, firewall and mounts stay untouched, and all that is made there ends with the program.
func Isolate() error {
	current, err := os.Readlink("/proc/self/ns/net")
	if outer := os.Getenv(outerNamespace); err != nil || outer != "" && outer != current {
		return err
	}
	for _, program := range []string{"ip", "nft", "nsenter", "unshare"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("install iproute2, nftables and util-linux, or choose other --faults: %w", err)
		}
	}
	if err := run("", "unshare", "--net", "--mount", "true"); err != nil {
		return fmt.Errorf("partitions and full disks need namespaces; run as root, or choose other --faults: %w", err)
	}
	unshare, _ := exec.LookPath("unshare")
	self, err := os.Executable()
	if err != nil {
		return err
	}
	args := slices.Concat([]string{unshare, "--net", "--mount", self}, os.Args[1:])
	return errors.Join(os.Setenv(outerNamespace, current), syscall.Exec(unshare, args, os.Environ()))
}

type direction int

const (
	inbound direction = iota
	outbound
)

const (
	subnet = "192.168.77." // exists only inside the program's own namespaces

	// Packets are dropped at the bridge. A drop on the sender would be reported to it, unlike a real loss.
	firewall = `
table bridge faults {
	set cut { type ipv4_addr . ipv4_addr; }
	chain between {
		type filter hook forward priority 0;
		ip saddr . ip daddr @cut drop
	}
}`
)

// network gives each process a host of its own, on one bridge. The clients sit on the bridge itself.
type network struct {
	dir   string              // holds a file for each host's namespace
	addrs map[string]string   // by process
	cuts  map[string][]string // by victim: "from . to" pairs
}

func newNetwork(dir string) (*network, error) {
	n := &network{dir: dir, addrs: map[string]string{}, cuts: map[string][]string{}}
	bridge := "link set lo up\nlink add name hosts type bridge\naddress add " + subnet + "1/24 dev hosts\nlink set hosts up\n"
	return n, errors.Join(run(bridge, "ip", "-batch", "-"), run(firewall, "nft", "-f", "-"))
}

// place creates the hosts and moves every address in the cluster file to its process's host.
func (n *network) place(c *config.Cluster) error {
	var err error
	move := func(name string, addrs ...*string) {
		err = errors.Join(err, n.addHost(name))
		for _, addr := range addrs {
			_, port, _ := net.SplitHostPort(*addr)
			*addr = net.JoinHostPort(n.addrs[name], port)
		}
	}
	for i := range c.Control {
		m := &c.Control[i]
		move(m.Name, &m.Addr, &m.Peer, &m.HTTP)
	}
	for _, s := range c.Stores {
		for i := range s.Nodes {
			m := &s.Nodes[i]
			move(m.Name, &m.Addr, &m.Postgres, &m.HTTP)
		}
	}
	for i := range c.Routers {
		move(c.Routers[i].Name, &c.Routers[i].Addr, &c.Routers[i].HTTP)
	}
	for i := range c.Coordinators {
		move(c.Coordinators[i].Name, &c.Coordinators[i].Addr, &c.Coordinators[i].HTTP)
	}
	for i := range c.Movers {
		move(c.Movers[i].Name, &c.Movers[i].HTTP)
	}
	return err
}

func (n *network) addHost(name string) error {
	number, file := len(n.addrs)+2, filepath.Join(n.dir, name)
	n.addrs[name] = fmt.Sprint(subnet, number)
	outside := fmt.Sprintf("link add name host%[1]d type veth peer name eth0 netns %s\nlink set host%[1]d master hosts up\n", number, file)
	inside := fmt.Sprintf("link set lo up\naddress add %s/24 dev eth0\nlink set eth0 up\n", n.addrs[name])
	return errors.Join(
		os.WriteFile(file, nil, 0o600),
		run("", "unshare", "--net="+file, "true"),
		run(outside, "ip", "-batch", "-"),
		run(inside, append(n.enter(name), "ip", "-batch", "-")...))
}

// enter returns the words that run a command on a process's host.
func (n *network) enter(name string) []string {
	return []string{"nsenter", "--net=" + filepath.Join(n.dir, name)}
}

func (n *network) cut(victim string, peers []string, directions ...direction) error {
	for _, peer := range peers {
		for _, d := range directions {
			from, to := n.addrs[victim], n.addrs[peer]
			if d == inbound {
				from, to = to, from
			}
			n.cuts[victim] = append(n.cuts[victim], from+" . "+to)
		}
	}
	return n.apply()
}

func (n *network) join(victim string) error {
	delete(n.cuts, victim)
	return n.apply()
}

func (n *network) apply() error {
	script := []string{"flush set bridge faults cut"}
	for _, pairs := range n.cuts {
		script = append(script, "add element bridge faults cut { "+strings.Join(pairs, ", ")+" }")
	}
	return run(strings.Join(script, "\n")+"\n", "nft", "-f", "-")
}

func (n *network) close() error {
	var errs []error
	for name := range n.addrs {
		errs = append(errs, syscall.Unmount(filepath.Join(n.dir, name), syscall.MNT_DETACH))
	}
	return errors.Join(errs...)
}
