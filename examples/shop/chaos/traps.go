package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/base/sleep"
)

const (
	trapPoll   = 2 * time.Millisecond
	crowdSize  = 32
	crowdEvery = 250 * time.Millisecond
)

var crashPoints = map[string][]string{
	config.RoleRouter:      {"commit/preparing", "commit/prepared", "commit/decided", "commit/part-committed", "commit/committed", "cut/closed"},
	config.RoleCoordinator: {"hot/executed", "hot/decided"},
	config.RoleNode:        {"failover/sealed", "failover/won", "failover/promoted"},
	config.RoleMover:       {"flip/hold", "flip/await", "flip/fence", "flip/drain", "flip/hand-over", "flip/take-over", "flip/retire"},
}

func (h *harness) trapFor(victim string, choice int) (point, action string) {
	m, _ := h.rig.Config.Member("", victim)
	points := crashPoints[m.Role]
	return points[choice%len(points)], []string{"kill", "pause"}[choice/len(points)%2]
}

// awaitTrap returns the id of the process that sprang the trap at a point. If none does in time, it removes the trap and
// returns 0.
func (h *harness) awaitTrap(ctx context.Context, point string, limit time.Duration) (pid int) {
	armed := crashpoint.File(h.points, point)
	for deadline := time.Now().Add(limit); time.Now().Before(deadline) && sleep.For(ctx, trapPoll); {
		if _, err := os.Stat(armed); err != nil {
			break
		}
	}
	if os.Remove(armed) == nil {
		return 0
	}
	var newest time.Time // the round's other fault may have used the same point
	sprung, _ := filepath.Glob(armed + ".*")
	for _, file := range sprung {
		if info, err := os.Stat(file); err == nil && !info.ModTime().Before(newest) {
			newest = info.ModTime()
			pid, _ = strconv.Atoi(strings.TrimPrefix(file, armed+"."))
		}
	}
	return pid
}

// heatRows sends crowds to the sale until it is stopped. Where the rate alone makes no row hot, no batch would run.
func (h *harness) heatRows(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for sleep.For(ctx, crowdEvery) {
			h.traffic.Crowd(crowdSize)
		}
	}()
	return stop
}

// arm sets a trap, which catches whichever process gets there first. A coordinator commits its batches as a router would.
func arm(h *harness, victim string, choice int) error {
	point, action := h.trapFor(victim, choice)
	h.say("      %s at %s", action, point)
	draft := filepath.Join(h.points, "draft")
	return errors.Join(os.WriteFile(draft, []byte(action), 0o600), os.Rename(draft, crashpoint.File(h.points, point)))
}

func armAndKill(h *harness, victim string, choice int) error {
	return errors.Join(arm(h, victim, choice), h.rig.KillTree(victim))
}

// disarm removes the traps that are still set. One that has sprung stays, under a name that ends in its catch's process id.
func disarm(h *harness, _ string) error {
	for _, points := range crashPoints {
		for _, point := range points {
			if err := os.RemoveAll(crashpoint.File(h.points, point)); err != nil {
				return err
			}
		}
	}
	return nil
}

// killedByTrap says whether a process sprang a trap that kills, in this round.
func (h *harness) killedByTrap(pid int) bool {
	sprung, _ := filepath.Glob(filepath.Join(h.points, fmt.Sprintf("*.%d", pid)))
	return slices.ContainsFunc(sprung, func(file string) bool {
		action, _ := os.ReadFile(file)
		return string(action) == "kill"
	})
}
