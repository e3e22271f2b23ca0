package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
)

const (
	flipDelays   = 10 // a round's delay is this many times shorter in a flip, or it would outlast the hold
	recoveryTime = time.Minute
	healthyAfter = 20 // orders
	poll         = 50 * time.Millisecond
)

// idleStore ends the name of a fault in a store that checkouts do not need.
const idleStore = " in a store that owns nothing"

type strike struct {
	fault
	victim string
	end    func()
}

// round strikes, waits, heals, and returns once the cluster is whole and orders flow.
func (h *harness) round(ctx context.Context, number int, r round) error {
	strikes, err := h.aim(ctx, r)
	if err != nil {
		return err
	}
	pids := map[string]int{}
	for _, name := range h.rig.Names("") {
		pids[name] = h.rig.PID(name)
	}
	var watched []*pgx.Conn
	if s := strikes[0]; len(strikes) == 1 && s.event() == history.Loss && (s.target == config.RoleRouter || s.target == config.RoleCoordinator) {
		watched, err = h.connectToStores(ctx)
		for _, conn := range watched {
			defer conn.Close(ctx)
		}
		if err != nil {
			return err
		}
	}
	if r.midFlip && h.Day {
		r.midFlip = h.mover.awaitHold(ctx, flipPatience) == nil
	} else if r.midFlip {
		if err := h.mover.awaitHold(ctx, rig.CommandTime); err != nil {
			return err
		}
	}
	if r.midFlip {
		h.midFlip++
	}
	h.paired = len(strikes) > 1
	for i := range strikes {
		s := &strikes[i]
		delay, when := r.delay, ""
		if r.midFlip && i == 0 {
			delay, when = delay/flipDelays, ", in a flip"
		}
		sleep.For(ctx, delay)
		h.say("%3d: %s %s (%s) for %s%s", number, s.kind.name, s.victim, s.target, r.hold, when)
		err = errors.Join(err, h.strike(ctx, s, i == 0, r.hold, pids))
	}
	if watched != nil {
		err = errors.Join(err, h.watchDoubt(ctx, watched, r.hold))
	} else {
		sleep.For(ctx, r.hold)
	}
	for _, s := range strikes {
		defer s.end()
		if s.kind.undo != nil {
			err = errors.Join(err, s.kind.undo(h, s.victim))
		}
	}
	if err := errors.Join(err, ctx.Err(), h.findBystanderDeath(strikes, pids), removeContents(h.points), h.revive(ctx)); err != nil {
		return err
	}
	h.traffic.Recall()
	goal := h.traffic.Orders() + healthyAfter
	return await(ctx, "orders do not flow again", func() bool { return h.traffic.Orders() >= goal })
}

// strike makes one fault, and records it. A trap counts from when it springs, against the process that it caught. The
// round's first trap must spring; a second, which the first fault may keep every process from, is given up after hold.
func (h *harness) strike(ctx context.Context, s *strike, first bool, hold time.Duration, pids map[string]int) error {
	name := s.kind.name + " " + s.target
	onNode := slices.Contains(nodes, s.target)
	if onNode && !h.mover.owns(h.storeOf(s.fault).Name) {
		name += idleStore
	}
	if s.end = func() {}; onNode || !s.kind.setsTrap {
		s.end = h.traffic.Mark(s.event(), name, s.victim)
	}
	if err := s.kind.strike(h, s.victim, s.choice); err != nil || !s.kind.setsTrap {
		return err
	}
	point, _ := h.trapFor(s.victim, s.choice)
	if first {
		hold = recoveryTime
	}
	if strings.HasPrefix(point, "hot/") {
		defer h.heatRows(ctx)()
	}
	pid := h.awaitTrap(ctx, point, hold)
	switch {
	case pid == 0 && first:
		return fmt.Errorf("no process reached %s within %s", point, hold)
	case pid == 0:
		h.say("      no process reached %s, so that fault does not count", point)
		return nil
	}
	caught := "a command"
	for process, its := range pids {
		if its == pid {
			caught = process
		}
	}
	if h.say("      caught %s", caught); !onNode {
		s.victim, s.end = "", h.traffic.Mark(s.event(), name, caught) // a death needs the trap's excuse
	}
	return nil
}

// aim names each fault's victim. A second fault on the same process is dropped.
func (h *harness) aim(ctx context.Context, r round) ([]strike, error) {
	var strikes []strike
	for _, f := range r.faults {
		candidates := h.rig.Names(f.target)
		if slices.Contains(nodes, f.target) {
			for h.Sale && !h.mover.owns(h.storeOf(f).Name) {
				f.store++
			}
			store := h.storeOf(f)
			leader, err := h.rig.Primary(ctx, store.Name)
			if err != nil {
				return nil, err
			}
			for _, n := range store.Nodes {
				if (n.Name == leader.Name) == (f.target == primary) {
					candidates = append(candidates, n.Name)
				}
			}
		}
		victim := candidates[f.store/len(h.rig.Config.Stores)%len(candidates)]
		if len(strikes) == 0 || strikes[0].victim != victim {
			strikes = append(strikes, strike{fault: f, victim: victim})
		}
	}
	return strikes, nil
}

func (h *harness) storeOf(f fault) config.Store {
	return h.rig.Config.Stores[f.store%len(h.rig.Config.Stores)]
}

// findBystanderDeath fails if a process has ended that was neither struck nor killed by a trap. pids are from before the round.
func (h *harness) findBystanderDeath(strikes []strike, pids map[string]int) error {
	for name, pid := range pids {
		struck := slices.ContainsFunc(strikes, func(s strike) bool { return s.victim == name })
		if !struck && !h.killedByTrap(pid) && h.rig.PID(name) == 0 {
			return fmt.Errorf("%s ended by itself:\n%s", name, h.rig.LogTail(name, 40))
		}
	}
	return nil
}

// revive wakes or starts every process, as an operator and a service manager would, and waits until all are ready.
func (h *harness) revive(ctx context.Context) error {
	for _, name := range h.rig.Names("") {
		if h.rig.Paused(name) {
			if err := h.rig.Resume(name); err != nil {
				return err
			}
		}
		if err := h.rig.Start(name); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTime)
	defer cancel()
	return h.rig.AwaitReady(ctx)
}

func await(ctx context.Context, complaint string, done func() bool) error {
	for deadline := time.Now().Add(recoveryTime); !done(); {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s within %s", complaint, recoveryTime)
		}
		if !sleep.For(ctx, poll) {
			return ctx.Err()
		}
	}
	return nil
}
