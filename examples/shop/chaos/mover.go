package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
)

const (
	betweenCommands = 200 * time.Millisecond
	holdPoll        = time.Millisecond
)

// Tally counts one command's runs. Only a fault may make a command fail; the operator then looks again and carries on.
type Tally struct {
	Done   int `json:"done"`
	Failed int `json:"failed"`
}

// mover is an operator who never stops moving, flipping and reversing groups.
type mover struct {
	*harness
	random   *rand.Rand
	stop     chan struct{}
	flipping chan flip
	owners   sync.Map   // each group's store, as last seen
	turn     sync.Mutex // held while it may read the list of stores

	mu       sync.Mutex
	commands map[string]Tally
	diverged error // a verification found a difference, or the feed cannot go on, which no fault excuses
	failures []failure
}

// flip is a cutover whose command is about to start.
type flip struct {
	from  string          // the store
	ended <-chan struct{} // closed with the command
}

// failure is a command that failed.
type failure struct {
	err        error
	start, end history.Time
}

func newMover(h *harness) *mover {
	return &mover{
		harness: h, random: rand.New(rand.NewPCG(h.Seed, 1)),
		stop: make(chan struct{}), flipping: make(chan flip), commands: map[string]Tally{},
	}
}

func (m *mover) run(ctx context.Context) {
	groups := m.rig.Size.Groups()
	for turn := 0; ; turn++ {
		select {
		case <-m.stop:
			return
		case <-ctx.Done():
			return
		case <-time.After(betweenCommands):
		}
		m.turn.Lock()
		if status, err := m.rig.Groups(ctx); err == nil {
			for _, g := range status {
				m.owners.Store(g.Name, g.Store)
			}
			g := status[groups[turn%len(groups)].Name]
			if args := m.next(g); args != nil {
				m.command(ctx, g, args)
			}
		}
		m.turn.Unlock()
	}
}

// owns says whether checkouts need a store.
func (m *mover) owns(store string) bool {
	for _, owner := range m.owners.Range {
		if owner == store {
			return true
		}
	}
	return store == m.rig.Config.Stores[0].Name
}

// next picks a command that suits the group's phase, or none while it is changing.
func (m *mover) next(g rig.GroupStatus) []string {
	var choices []string
	switch {
	case m.Sale && g.Phase == "declared":
		return []string{"move", g.Name, "--to", g.Name}
	case m.Sale && g.Phase == "following":
		return []string{"flip", g.Name}
	case m.Sale && g.Phase == "flipped":
		return []string{"reverse", g.Name}
	case g.Phase == "declared", g.Phase == "finished":
		others := slices.DeleteFunc(slices.Clone(m.rig.Config.Stores), func(s config.Store) bool { return s.Name == g.Store })
		return []string{"move", g.Name, "--to", others[m.random.IntN(len(others))].Name}
	case g.Phase == "following":
		choices = append(slices.Repeat([]string{"flip"}, 14), "verify", "abort")
	case g.Phase == "flipped":
		choices = append(slices.Repeat([]string{"reverse"}, 6), "verify", "finish")
	default:
		return nil
	}
	return []string{choices[m.random.IntN(len(choices))], g.Name}
}

func (m *mover) command(ctx context.Context, g rig.GroupStatus, args []string) {
	ctx, cancel := context.WithTimeout(ctx, rig.CommandTime)
	defer cancel()
	verb, group := args[0], args[1]
	cutover := verb == "flip" || verb == "reverse"
	if verb == "move" {
		defer m.holdDirectUntilChecked(ctx, g)()
	}
	if cutover {
		args = append(args, "--force") // the flip is meant to shut the direct writers out
		defer m.traffic.Mark(history.Cutover, verb, group)()
		m.announce(flip{g.Store, ctx.Done()})
	}
	if cutover && m.Day && group == feedGroup {
		m.carryFeed(ctx, g, append(args, "--carry-feeds"))
	} else if _, err := m.tally(ctx, args...); err != nil {
		for cutover && !m.settled(ctx, group) && sleep.For(ctx, poll) {
			continue // the cutover may still finish, so its event lasts
		}
	}
}

// announce tells a round that is waiting for a flip. On a sale day flips take longer, so it also tells one that comes meanwhile.
func (m *mover) announce(f flip) {
	select {
	case m.flipping <- f:
	default:
		if m.Day {
			go func() {
				select {
				case m.flipping <- f:
				case <-f.ended:
				}
			}()
		}
	}
}

// carryFeed repeats a cutover until it has succeeded, since only then may the reader go on.
func (m *mover) carryFeed(ctx context.Context, g rig.GroupStatus, args []string) {
	for _, err := m.tally(ctx, args...); err != nil && sleep.For(ctx, betweenCommands); {
		_, err = m.tally(ctx, args...)
	}
	err := m.day.feed.follow(ctx, g.Peer)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.diverged = errors.Join(m.diverged, err)
}

// tally runs a command, and keeps count of how it went.
func (m *mover) tally(ctx context.Context, args ...string) (string, error) {
	start := m.traffic.Now()
	out, err := m.rig.Cleave(ctx, args...)
	m.mu.Lock()
	defer m.mu.Unlock()
	tally := m.commands[args[0]]
	if err == nil {
		tally.Done++
	} else {
		tally.Failed++
		m.failures = append(m.failures, failure{err, start, m.traffic.Now()})
		m.say("      %s", strings.Join(strings.Fields(err.Error()), " "))
		if strings.Contains(err.Error(), "rows differ") {
			m.diverged = errors.Join(m.diverged, err)
		}
	}
	m.commands[args[0]] = tally
	return out, err
}

// holdDirectUntilChecked keeps the direct writers away, for whom cleave would refuse a move. They are back for the copy.
func (m *mover) holdDirectUntilChecked(ctx context.Context, g rig.GroupStatus) (release func()) {
	release = m.traffic.HoldDirect()
	go func() {
		for sleep.For(ctx, betweenCommands) {
			if status, err := m.rig.Groups(ctx); err == nil && slices.Contains([]string{"preparing", "copying", "verifying"}, status[g.Name].Phase) {
				release()
				return
			}
		}
	}()
	return release
}

// unexcused returns the failures of the commands that met no fault, and of those that a check refused.
func (m *mover) unexcused(r *history.Record) (err error) {
	for _, f := range m.failures {
		if len(faultsIn(r, f.start, f.end)) == 0 || strings.Contains(f.err.Error(), "direct client") {
			err = errors.Join(err, fmt.Errorf("no fault explains why a command failed at %s: %w", f.end, f.err))
		}
	}
	return err
}

func (m *mover) settled(ctx context.Context, group string) bool {
	status, err := m.rig.Groups(ctx)
	return err == nil && paired(status[group])
}

// paired says whether the group has an owner and a copy that follows it.
func paired(g rig.GroupStatus) bool { return g.Phase == "following" || g.Phase == "flipped" }

// awaitHold returns while a flip holds writes.
func (m *mover) awaitHold(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		select {
		case f := <-m.flipping:
			if m.seesHold(ctx, f) {
				return nil
			}
		case <-ctx.Done():
			return fmt.Errorf("no flip held writes within %s", patience)
		}
	}
}

func (m *mover) seesHold(ctx context.Context, f flip) (holds bool) {
	conn, err := pgx.Connect(ctx, m.rig.StoreDSNs()[slices.IndexFunc(m.rig.Config.Stores, func(s config.Store) bool { return s.Name == f.from })])
	if err != nil {
		return false
	}
	defer conn.Close(ctx)
	for conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cleave.authority WHERE state IN ('holding', 'fenced'))`).Scan(&holds) == nil && !holds {
		select {
		case <-f.ended:
			return false
		case <-time.After(holdPoll):
		}
	}
	return holds
}
