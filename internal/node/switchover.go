package node

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/node/postgres"
)

// Handover is the result of a switchover.
type Handover struct {
	Store string `json:"store"`
	From  string `json:"from"`
	To    string `json:"to"`
	Term  uint64 `json:"term"`
}

// Switchover makes another node the primary of a store: the named one, or else the furthest standby. It returns once
// that node is replicated. It refuses a store with unlogged tables or sequences, whose contents only the primary has.
func Switchover(ctx context.Context, c *config.Cluster, storeName, to string) (*Handover, error) {
	return switchOver(ctx, c, storeName, to, false)
}

// SwitchoverDiscardingUnlogged does the same, and leaves those as a crash would.
func SwitchoverDiscardingUnlogged(ctx context.Context, c *config.Cluster, storeName, to string) (*Handover, error) {
	return switchOver(ctx, c, storeName, to, true)
}

func switchOver(ctx context.Context, c *config.Cluster, storeName, to string, discard bool) (*Handover, error) {
	i := slices.IndexFunc(c.Stores, func(sc config.Store) bool { return sc.Name == storeName })
	if i < 0 {
		return nil, fmt.Errorf("there is no store %q in the cluster file", storeName)
	}
	sc := c.Stores[i]
	if len(sc.Nodes) < 2 {
		return nil, fmt.Errorf("store %s has no standby that cleave manages", sc.Name)
	}
	if to != "" && !slices.Contains(members(sc), to) {
		return nil, fmt.Errorf("store %s has no node %q; its nodes are %v", sc.Name, to, members(sc))
	}
	client := newClient(c)
	defer client.close()
	primary, standbys := client.survey(ctx, sc)
	if primary == nil {
		return nil, fmt.Errorf("store %s has no primary; see cleave status", sc.Name)
	}
	if primary.Name == to {
		return &Handover{sc.Name, to, to, primary.Term}, nil
	}
	if len(standbys) <= len(sc.Nodes)/2 {
		return nil, fmt.Errorf("store %s has too few standbys with a vote to elect a primary quickly; bring its other nodes back first", sc.Name)
	}
	named := to != ""
	if !named {
		to = slices.MaxFunc(standbys, func(a, b *peerReport) int {
			return a.Election.Reading.Position.Compare(b.Election.Reading.Position)
		}).Name
	} else if !slices.ContainsFunc(standbys, func(r *peerReport) bool { return r.Name == to }) {
		return nil, fmt.Errorf("%s is not a standby with a vote; wait for it to catch up", to)
	}
	from := sc.Nodes[slices.Index(members(sc), primary.Name)]
	if !discard {
		if err := refuseUnlogged(ctx, c, from); err != nil {
			return nil, err
		}
	}
	if _, err := client.call(ctx, http.MethodPost, from, handOverPath+"?to="+url.QueryEscape(to)); err != nil {
		return nil, fmt.Errorf("the switchover may or may not have begun; see cleave status: %w", err)
	}
	next, err := client.awaitSuccessor(ctx, sc, primary.Term)
	if err != nil {
		return nil, err
	}
	if next.Name != to && (named || next.Name == from.Name) {
		return nil, fmt.Errorf("%s became the primary instead of %s, which lacked part of the log or did not answer; nothing was lost", next.Name, to)
	}
	return &Handover{sc.Name, from.Name, next.Name, next.Term}, nil
}

// refuseUnlogged counts empty tables too, since they can be written until the primary stops.
func refuseUnlogged(ctx context.Context, c *config.Cluster, primary config.Node) error {
	ctx, cancel := context.WithTimeout(ctx, prepareLimit)
	defer cancel()
	names, err := postgres.Unlogged(ctx, c, primary)
	switch {
	case err != nil:
		return fmt.Errorf("cannot tell whether %s has unlogged tables, which a switchover empties; add --discard-unlogged to go on: %w", primary.Name, err)
	case len(names) > 0:
		return fmt.Errorf("only %s has the contents of unlogged %s, so a switchover would lose them; stop that node instead, which hands them over, or add --discard-unlogged",
			primary.Name, strings.Join(names, ", "))
	}
	return nil
}

// survey returns the primary of the latest term, and its standbys that have a vote.
func (c *client) survey(ctx context.Context, sc config.Store) (primary *peerReport, standbys []*peerReport) {
	ctx, cancel := context.WithTimeout(ctx, 2*askLimit)
	defer cancel()
	reports := make([]*peerReport, len(sc.Nodes))
	var asking sync.WaitGroup
	for i := range sc.Nodes {
		asking.Go(func() { reports[i], _ = c.status(ctx, sc, i) }) // a node that does not answer is neither
	}
	asking.Wait()
	reports = slices.DeleteFunc(reports, func(r *peerReport) bool { return r == nil })
	for _, r := range reports {
		if r.Role == Primary && (primary == nil || r.Term > primary.Term) {
			primary = r
		}
	}
	return primary, slices.DeleteFunc(reports, func(r *peerReport) bool {
		return primary == nil || r.Role != Standby || !r.Voting || r.Term != primary.Term
	})
}

func (c *client) awaitSuccessor(ctx context.Context, sc config.Store, term uint64) (*peerReport, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for ; ctx.Err() == nil; sleep.For(ctx, timing.StepEvery) {
		if primary, standbys := c.survey(ctx, sc); primary != nil && primary.Term > term && len(standbys) >= len(sc.Nodes)/2 {
			return primary, nil
		}
	}
	return nil, fmt.Errorf("the old primary of store %s has stopped and the election goes on; see cleave status: %w", sc.Name, ctx.Err())
}
