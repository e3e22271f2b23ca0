package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"cleave/internal/base/crashpoint"
	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/node/election"
	"cleave/internal/node/postgres"
)

const (
	reserveEvery = 2 * time.Second // while a standby is not streaming, and sooner just after its stream has broken
	restartEvery = time.Minute     // at most, for the sake of logical slots
	crashLimit   = 4               // exits in a row, after which a standby is cloned again
)

// follow makes the node a standby of the leader, and returns when it has stopped being one.
func (a *agent) follow(ctx context.Context, goal election.Goal) error {
	if _, err := a.seal(ctx); err != nil {
		return err
	}
	if a.server.Full() {
		return errors.New("the disk is full; free some space")
	}
	upstream := a.server.Upstream(a.store.Nodes[goal.Leader], goal.Term)
	offer, err := upstream.Reserve(ctx, true)
	if err != nil {
		return fmt.Errorf("reach the primary: %w", err)
	}
	if err := a.align(ctx, upstream, offer); err != nil {
		return err
	}
	p := a.running()
	if p != nil {
		err = p.StreamFrom(upstream)
	} else if p, err = a.server.Start(ctx, a.has, upstream); err == nil {
		a.setProcess(p)
	}
	if err != nil {
		return err
	}
	a.note(func(l *election.Local) { l.Reached = goal })
	slog.Info("following the primary", "primary", a.store.Nodes[goal.Leader].Name, "term", goal.Term, "from", a.has.End)
	return a.watch(ctx, p, upstream)
}

// align makes the data something that the primary's log continues.
func (a *agent) align(ctx context.Context, upstream *postgres.Upstream, offer postgres.Offer) error {
	end := a.has.End
	switch {
	case a.has.System != 0 && a.has.System != offer.System:
		return errors.New("the node's directory holds another database than the primary's; empty it to have it cloned")
	case end.Timeline > upstream.Term:
		return fmt.Errorf("the node's log reaches term %d, so its primary has been replaced", end.Timeline)
	case end.Timeline == 0:
		return a.rebuild(ctx, upstream, cloneBeside, "the node has no usable data")
	case a.has.Ahead || a.has.Gap && !offer.History.Contains(end): // a rewind would miss the pages that the rest has changed
		return a.rebuild(ctx, upstream, clone, "its log has a gap, and its tables may be ahead of that")
	case !offer.History.Contains(end):
		if err := a.rebuild(ctx, upstream, rewind, "its log has forked from the primary's"); err != nil || offer.History.Contains(a.has.End) {
			return err
		}
		return a.rebuild(ctx, upstream, clone, "the primary no longer has its log from the fork on")
	case end.LSN < offer.Oldest:
		return a.rebuild(ctx, upstream, clone, "the primary no longer has the log that it needs")
	case a.setbacks.exits >= crashLimit && !a.setbacks.recloned:
		a.setbacks.recloned = true
		return a.rebuild(ctx, upstream, cloneBeside, "its PostgreSQL keeps ending") // the data may not be at fault
	}
	return nil
}

// method is a way to replace a node's data.
type method string

const (
	rewind      method = "rewind"
	clone       method = "clone"        // removes the old data first, since the disk may not hold both
	cloneBeside method = "clone-beside" // keeps the old data until the copy is whole
)

// rebuild replaces the data. It destroys the old copy first only if the store can spare it.
func (a *agent) rebuild(ctx context.Context, upstream *postgres.Upstream, how method, because string) error {
	a.kill()
	if how != cloneBeside && (!upstream.Replicated(ctx) || a.server.Spare(a.has.System) != nil) {
		how = cloneBeside
	}
	a.loseVote()
	slog.Info("rebuilding the data", "method", how, "because", because)
	a.setTrouble(fmt.Errorf("a %s is under way, because %s", how, because))
	rebuilds.WithLabelValues(string(how)).Inc()
	if err := a.replace(ctx, upstream, how); err != nil {
		return err
	}
	a.seen = memory{}
	if err := a.server.Founded(); err != nil {
		return err
	}
	if err := a.inspect(ctx); err != nil {
		return err
	}
	if a.has.End.Timeline == 0 {
		return fmt.Errorf("the %s left no usable log", how)
	}
	a.setTrouble(nil)
	return nil
}

func (a *agent) replace(ctx context.Context, upstream *postgres.Upstream, how method) error {
	switch how {
	case rewind:
		return a.server.Rewind(ctx, upstream)
	case clone:
		if err := a.server.Discard(); err != nil {
			return err
		}
	}
	crashpoint.Hit("rejoin/clone")
	return a.server.Clone(ctx, upstream)
}

// watch returns when a standby needs more than time to get the primary's log.
func (a *agent) watch(ctx context.Context, p *postgres.Process, upstream *postgres.Upstream) error {
	needs, admitted, lastStreamed, patience := a.has.End.LSN, false, time.Now(), reserveEvery
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go p.FollowSlots(ctx, upstream)
	gap := gapWatch{end: a.has.End, looked: time.Now()}
	for asked := time.Now(); ctx.Err() == nil; sleep.ToBeat(ctx, timing.ReadEvery) {
		switch state := p.State(); {
		case p.Context().Err() != nil:
			return context.Cause(p.Context())
		case state.Primary:
			return errors.New("something other than cleave promoted PostgreSQL")
		case state.Paused:
			a.kill()
			return errors.New("replay has paused; restarting PostgreSQL with the primary's limits")
		case gap.isStuck(p):
			a.seen.gapless = true // so the next seal has it cloned
			return fmt.Errorf("the primary's log cannot be read past %v", gap.end)
		case p.LacksKeeper() && time.Since(asked) > reserveEvery && time.Since(a.restarted) > restartEvery:
			if asked = time.Now(); a.server.StopInTurn(ctx, upstream, a.kill) {
				a.restarted = time.Now()
				return errors.New("restarting PostgreSQL, so that logical slots can outlast a failover")
			}
		case state.Position.Timeline != 0:
			needs, lastStreamed, patience = state.Position.LSN, time.Now(), timing.ReadEvery
			if !admitted && a.voter.Load() && state.Position.Timeline == upstream.Term {
				admitted = p.Admit() == nil
				a.working()
			}
		case time.Since(lastStreamed) > patience: // the password may have changed since the stream began
			if offer, err := upstream.Reserve(ctx, false); err == nil && needs < offer.Oldest {
				return errors.New("the standby has fallen behind the log that the primary retains")
			}
			if err := p.RenewPassword(upstream); err != nil {
				return err
			}
			lastStreamed, patience = time.Now(), min(2*patience, reserveEvery)
		}
	}
	return ctx.Err()
}
