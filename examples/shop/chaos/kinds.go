package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cleave/examples/shop/history"
	"cleave/internal/base/config"
)

// kind is a kind of fault. After undo, the harness wakes or starts whatever is still paused or dead.
type kind struct {
	name      string
	targets   []string
	event     history.EventKind
	losesDisk bool
	needsRoot bool
	setsTrap  bool
	trap      string // if set, the trap is always a pause at this point
	strike    func(h *harness, victim string, choice int) error
	undo      func(h *harness, victim string) error
}

var kinds = []*kind{
	{name: "kill", targets: everyone, event: history.Loss, strike: kill},
	{name: "kill-supervisor", targets: nodes, event: history.Loss, strike: func(h *harness, v string, _ int) error { return h.rig.Kill(v) }},
	{name: "pause", targets: everyone, event: history.Loss, strike: func(h *harness, v string, _ int) error { return h.rig.Pause(v) }},
	{name: "restart", targets: everyone, event: history.Loss, strike: restart},
	{name: "crash-point", targets: stateless, event: history.Loss, setsTrap: true, strike: arm, undo: disarm},
	{name: "halfway", targets: []string{config.RoleRouter}, event: history.Loss, setsTrap: true, trap: "commit/decided", strike: arm, undo: disarm},
	{name: "crash-in-failover", targets: []string{primary}, event: history.Damage, setsTrap: true, strike: armAndKill, undo: disarm},
	{name: "isolate", targets: everyone, event: history.Loss, needsRoot: true, strike: cutOff(inbound, outbound), undo: reconnect},
	{name: "deaf", targets: everyone, event: history.Loss, needsRoot: true, strike: cutOff(inbound), undo: reconnect},
	{name: "mute", targets: everyone, event: history.Loss, needsRoot: true, strike: cutOff(outbound), undo: reconnect},
	{name: "partition", targets: everyone, event: history.Loss, needsRoot: true, strike: partition, undo: reconnect},
	{name: "old-disk", targets: withDisks, event: history.Loss, losesDisk: true, strike: oldDisk},
	{name: "empty-disk", targets: withDisks, event: history.Loss, losesDisk: true, strike: emptyDisk},
	{name: "full-disk", targets: withDisks, event: history.Loss, needsRoot: true, strike: fullDisk, undo: freeDisk},
	{name: "power-loss", targets: withDisks, event: history.Loss, needsRoot: true, strike: powerLoss},
	{name: "blackout", targets: []string{primary, config.RoleControl}, event: history.Damage, needsRoot: true, strike: blackout},
	{name: "switchover", targets: []string{primary}, event: history.Loss, strike: switchover},
	{name: "clock-jump", targets: nodes, event: history.Loss, strike: jumpClock, undo: resetClock},
	{name: "slow-disk", targets: nodes, event: history.Loss, strike: slowDisk, undo: quickDisk},
	{name: "two-queues", targets: []string{config.RoleRouter}, event: history.Damage, needsRoot: true, strike: twoQueues, undo: reconnect},
}

// Kinds lists the kinds of fault. All but the unprivileged ones need namespaces, and so root.
func Kinds() (all, unprivileged []string) {
	for _, k := range kinds {
		all = append(all, k.name)
		if !k.needsRoot {
			unprivileged = append(unprivileged, k.name)
		}
	}
	return all, unprivileged
}

// Targets lists what faults can aim at.
func Targets() []string { return slices.Clone(everyone) }

func findKinds(names []string) ([]*kind, error) {
	var found []*kind
	for _, name := range names {
		i := slices.IndexFunc(kinds, func(k *kind) bool { return k.name == name })
		if i < 0 {
			all, _ := Kinds()
			return nil, fmt.Errorf("no fault is called %q: choose from %s", name, strings.Join(all, ", "))
		}
		found = append(found, kinds[i])
	}
	return found, nil
}

// kill also keeps a copy of the disk now and then, so that old disks come in all ages.
func kill(h *harness, victim string, choice int) error {
	if err := h.rig.KillTree(victim); err != nil || choice%2 == 0 {
		return err
	}
	return h.disks.save(victim)
}

func restart(h *harness, victim string, _ int) error {
	return errors.Join(h.rig.Stop(victim), h.rig.Start(victim))
}

// switchover may refuse only if another fault has left too few nodes.
func switchover(h *harness, victim string, _ int) error {
	_, err := h.rig.Cleave(context.Background(), "switchover", victim[:strings.LastIndexByte(victim, '-')])
	if err != nil && h.paired {
		h.say("      %s", strings.Join(strings.Fields(err.Error()), " "))
		return nil
	}
	return err
}

func oldDisk(h *harness, victim string, _ int) error {
	return errors.Join(h.rig.KillTree(victim), h.disks.restore(victim), h.rig.Start(victim))
}

func emptyDisk(h *harness, victim string, _ int) error {
	return errors.Join(h.rig.KillTree(victim), h.disks.wipe(victim), h.rig.Start(victim))
}

func fullDisk(h *harness, victim string, _ int) error { return h.disks.fill(victim) }

func freeDisk(h *harness, victim string) error { return h.disks.free(victim) }

// cutOff drops the victim's packets from or to the rest of the cluster. Clients still reach it.
func cutOff(directions ...direction) func(*harness, string, int) error {
	return func(h *harness, victim string, _ int) error {
		return h.network.cut(victim, h.rig.Names(""), directions...)
	}
}

// partition cuts a node or a control member from its peers alone, so that the rest can still be misled by it.
// It cuts any other process from one store.
func partition(h *harness, victim string, choice int) error {
	group := victim[:strings.LastIndexByte(victim, '-')]
	if m, _ := h.rig.Config.Member("", victim); m.Role != config.RoleNode && m.Role != config.RoleControl {
		group = h.rig.Config.Stores[choice%len(h.rig.Config.Stores)].Name
	}
	peers := slices.DeleteFunc(h.rig.Names(""), func(name string) bool { return !strings.HasPrefix(name, group+"-") })
	return h.network.cut(victim, peers, inbound, outbound)
}

// twoQueues cuts a router from the first coordinator or from all, so that it queues its hot rows elsewhere than the other routers do.
func twoQueues(h *harness, victim string, choice int) error {
	coordinators := h.rig.Names(config.RoleCoordinator)
	return h.network.cut(victim, coordinators[:1+choice%len(coordinators)], inbound, outbound)
}

func reconnect(h *harness, victim string) error { return h.network.join(victim) }
