package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
)

const (
	betweenCommands = 200 * time.Millisecond
	borderCheck     = 2 * time.Second
)

// Tally counts one command's runs. Faults may make a command fail; the operator then looks again and carries on.
type Tally struct {
	Done   int `json:"done"`
	Failed int `json:"failed"`
}

// mover is an operator who never stops moving, flipping and reversing groups.
type mover struct {
	*harness
	random   *rand.Rand
	stop     chan struct{}
	flipping chan struct{}
	owners   sync.Map // each group's store, as last seen
	commands map[string]Tally
	diverged error // a verification found a difference, which no fault excuses
}

func newMover(h *harness) *mover {
	return &mover{
		harness: h, random: rand.New(rand.NewPCG(h.Seed, 1)),
		stop: make(chan struct{}), flipping: make(chan struct{}), commands: map[string]Tally{},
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
		if status, err := m.rig.Groups(ctx); err == nil {
			for _, g := range status {
				m.owners.Store(g.Name, g.Store)
			}
			if args := m.next(status[groups[turn%len(groups)].Name]); args != nil {
				m.command(ctx, args)
			}
		}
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
	switch g.Phase {
	case "declared", "finished":
		others := slices.DeleteFunc(slices.Clone(m.rig.Config.Stores), func(s config.Store) bool { return s.Name == g.Store })
		return []string{"move", g.Name, "--to", others[m.random.IntN(len(others))].Name}
	case "following":
		choices = append(slices.Repeat([]string{"flip"}, 14), "verify", "abort")
	case "flipped":
		choices = append(slices.Repeat([]string{"reverse"}, 6), "verify", "finish")
	default:
		return nil
	}
	return []string{choices[m.random.IntN(len(choices))], g.Name}
}

func (m *mover) command(ctx context.Context, args []string) {
	ctx, cancel := context.WithTimeout(ctx, rig.CommandTime)
	defer cancel()
	verb, group := args[0], args[1]
	cutover := verb == "flip" || verb == "reverse"
	if verb == "move" {
		// Direct writers would make cleave refuse the move. They are back for the copy.
		release := m.traffic.HoldDirect()
		defer release()
		defer time.AfterFunc(borderCheck, release).Stop()
	}
	if cutover {
		args = append(args, "--force") // the flip is meant to shut the direct writers out
		defer m.traffic.Mark(history.Cutover, verb, group)()
		select {
		case m.flipping <- struct{}{}:
		default:
		}
	}
	tally := m.commands[verb]
	if _, err := m.rig.Cleave(ctx, args...); err == nil {
		tally.Done++
	} else {
		tally.Failed++
		m.say("      %s", strings.Join(strings.Fields(err.Error()), " "))
		if strings.Contains(err.Error(), "rows differ") {
			m.diverged = errors.Join(m.diverged, err)
		}
		for cutover && !m.settled(ctx, group) && sleep.For(ctx, poll) {
			continue // the cutover may still finish, so its event lasts
		}
	}
	m.commands[verb] = tally
}

func (m *mover) settled(ctx context.Context, group string) bool {
	status, err := m.rig.Groups(ctx)
	return err == nil && paired(status[group])
}

// paired says whether the group has an owner and a copy that follows it.
func paired(g rig.GroupStatus) bool { return g.Phase == "following" || g.Phase == "flipped" }

func (m *mover) awaitFlip(ctx context.Context, limit time.Duration) {
	select {
	case <-m.flipping:
	case <-ctx.Done():
	case <-time.After(limit):
	}
}
