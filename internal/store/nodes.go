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
	heard   map[string][]string // each node's addresses, as nodes have given them
	configs []*pgxpool.Config
}

func (l *nodeList) all() []*pgxpool.Config {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.configs
}

// learnNodes starts to follow the nodes that the cluster file did not name, and those that have moved. The first address that is
// heard for a named node is taken to be the file's, since a process may reach it by another.
func (s *Store) learnNodes(setting string) {
	s.nodes.mu.Lock()
	defer s.nodes.mu.Unlock()
	if s.nodes.heard == nil {
		s.nodes.heard = map[string][]string{}
	}
	for described := range strings.SplitSeq(setting, ",") {
		name, addr, ok := strings.Cut(described, "=")
		known := s.nodes.heard[name]
		if !ok || s.External || slices.Contains(known, addr) {
			continue
		}
		if s.nodes.heard[name] = append(known, addr); known == nil && slices.Contains(s.nodes.named, name) ||
			slices.ContainsFunc(s.nodes.configs, func(node *pgxpool.Config) bool { return addrOf(node.ConnConfig) == addr }) {
			continue
		}
		configs, err := nodeConfigs(s.set.cluster, config.Store{Nodes: []config.Node{{Postgres: addr}}})
		slog.Info("a store has a node that is not in this process's cluster file", "store", s.Name, "node", name, "addr", addr, "error", err)
		for _, node := range configs {
			s.nodes.configs = append(s.nodes.configs, node)
			s.set.done.Go(func() { s.follow(s.ctx, node) })
		}
	}
}
