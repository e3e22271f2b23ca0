package dev

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"cleave/internal/node"
)

const statusTimeout = 10 * time.Second

// memberStatus is what every release's `status --json` says of a node or of another process.
type memberStatus struct {
	Name   string `json:"name"`
	Role   string `json:"role"`
	Voting bool   `json:"voting"`
	Ready  bool   `json:"ready"`
	Detail string `json:"detail"`
}

type clusterStatus struct {
	Stores []struct {
		Name    string         `json:"name"`
		Primary string         `json:"primary"`
		Nodes   []memberStatus `json:"nodes"`
	} `json:"stores"`
	Routers      []memberStatus `json:"routers"`
	Coordinators []memberStatus `json:"coordinators"`
	Movers       []memberStatus `json:"movers"`
	Control      []memberStatus `json:"control"`
}

// AwaitWhole returns once `cleave status` shows every member ready, wherever it runs.
func (c *Cluster) AwaitWhole(ctx context.Context) error { return c.await(ctx, nil, c.whole) }

// whole asks the program, and not this package's own clients, which members are not ready.
func (c *Cluster) whole(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
	defer cancel()
	cmd, err := c.Command(ctx, "status", "--json")
	if err != nil {
		return err
	}
	out, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("cleave status: %w", err)
	}
	var status clusterStatus
	if err := json.Unmarshal(out, &status); err != nil {
		return err
	}
	var problems []error
	members := slices.Concat(status.Routers, status.Coordinators, status.Movers, status.Control)
	for _, s := range status.Stores {
		if members = append(members, s.Nodes...); s.Primary == "" {
			problems = append(problems, fmt.Errorf("store %s has no primary", s.Name))
		}
	}
	for _, m := range members {
		if !m.Ready && (!m.Voting || m.Role == string(node.Joining)) {
			problems = append(problems, fmt.Errorf("%s is not ready: %s", m.Name, m.Detail))
		}
	}
	return errors.Join(problems...)
}
