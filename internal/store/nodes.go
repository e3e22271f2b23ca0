package store

import (
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/config"
)

// NodesSetting is where a managed node tells those who reach it of all its store's nodes. So a process that began before the
// store was grown still finds its next primary.
const NodesSetting = "cleave.nodes"

// PromotingSetting is on while a managed node has yet to raise its sequences to their bounds. It then counts as a standby.
// Sequences get bounds only while it is off.
const PromotingSetting = "cleave.promoting"

// DescribeNodes returns the value of NodesSetting.
func DescribeNodes(sc config.Store) string {
	var all []string
	for _, n := range sc.Nodes {
		all = append(all, n.Name+"="+n.Postgres)
	}
	return strings.Join(all, ",")
}

// nodeList is the hosts that may be a store's primary. It only grows.
type nodeList struct {
	mu      sync.Mutex
	named   []string
	configs []*pgxpool.Config
}

func (l *nodeList) all() []*pgxpool.Config {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.configs
}

// learnNodes starts to follow the nodes that the cluster file did not name, and those that have moved. A node that gives
// other addresses for most has its own way to reach them, and tells of no move, unless it follows a primary that cannot be found.
func (s *Store) learnNodes(setting string, astray bool) {
	s.nodes.mu.Lock()
	defer s.nodes.mu.Unlock()
	all := strings.Split(setting, ",")
	if !slices.ContainsFunc(s.nodes.named, func(name string) bool { return strings.Contains(","+setting, ","+name+"=") }) {
		return // it is external, or another store's node has been given the address
	}
	unknown := slices.DeleteFunc(slices.Clone(all), func(described string) bool {
		return slices.ContainsFunc(s.nodes.configs, func(node *pgxpool.Config) bool { return strings.HasSuffix(described, "="+addrOf(node.ConnConfig)) })
	})
	for _, described := range unknown {
		name, addr, ok := strings.Cut(described, "=")
		if !ok || !astray && slices.Contains(s.nodes.named, name) && len(unknown) > len(all)/2 {
			continue
		}
		s.nodes.named = append(s.nodes.named, name)
		configs, err := nodeConfigs(s.set.cluster, config.Store{Nodes: []config.Node{{Postgres: addr}}})
		slog.Info("a store has a node that is not in this process's cluster file", "store", s.Name, "node", name, "addr", addr, "error", err)
		for _, node := range configs {
			s.nodes.configs = append(s.nodes.configs, node)
			s.set.done.Go(func() { s.follow(s.ctx, node) })
		}
	}
}
