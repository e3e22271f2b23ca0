package chaos

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"cleave/examples/shop/history"
	"cleave/internal/base/config"
)

// Targets are what a fault can aim at. Which node is the primary is found out when the fault strikes.
const (
	primary = "primary"
	standby = "standby"
)

var (
	nodes     = []string{primary, standby}
	withDisks = []string{primary, standby, config.RoleControl}
	stateless = []string{config.RoleRouter, config.RoleCoordinator, config.RoleMover}
	everyone  = []string{primary, standby, config.RoleControl, config.RoleRouter, config.RoleCoordinator, config.RoleMover}
)

// fault is one planned fault.
type fault struct {
	kind   *kind
	target string
	store  int // which store, if the target is a node
	choice int // decides whatever else is open, such as which standby
}

// event says whether P5 covers the fault. A process that is cut from one store only is not lost: its transactions wait
// for that store, with their locks in the others.
func (f fault) event() history.EventKind {
	if f.kind.name == "partition" && slices.Contains(stateless, f.target) {
		return history.Damage
	}
	return f.kind.event
}

// round is one fault or two, which strike together and are healed together.
type round struct {
	faults  []fault
	midFlip bool          // strike while a flip holds writes
	delay   time.Duration // before each fault
	hold    time.Duration
}

// plan yields rounds without end. Every kind meets every target that it suits before any such pair is repeated.
func plan(seed uint64, kinds []*kind, targets []string, pairs float64) iter.Seq[round] {
	var deck []fault
	for _, k := range kinds {
		for _, target := range k.targets {
			if slices.Contains(targets, target) {
				deck = append(deck, fault{kind: k, target: target})
			}
		}
	}
	return func(yield func(round) bool) {
		random := rand.New(rand.NewPCG(seed, 0))
		for len(deck) > 0 {
			for _, i := range random.Perm(len(deck)) {
				r := round{
					faults:  []fault{deck[i].aim(random)},
					midFlip: random.IntN(2) == 0,
					delay:   time.Duration(random.IntN(200)) * time.Millisecond,
					hold:    time.Duration(500+random.IntN(4000)) * time.Millisecond,
				}
				if second := deck[random.IntN(len(deck))].aim(random); random.Float64() < pairs {
					r.add(second, random.IntN(2) == 0)
				}
				if !yield(r) {
					return
				}
			}
		}
	}
}

func (f fault) aim(random *rand.Rand) fault {
	f.store, f.choice = random.IntN(1<<16), random.IntN(1<<16)
	if points := crashPoints[f.target]; f.kind.trap != "" {
		f.choice = len(points) + slices.Index(points, f.kind.trap) // see trapFor
	}
	return f
}

// add makes the round a pair. Two lost disks are left out, because no quorum of three can survive them.
func (r *round) add(second fault, sameStore bool) {
	first := r.faults[0]
	if sameStore {
		second.store = first.store
	}
	if !first.kind.losesDisk || !second.kind.losesDisk {
		r.faults = append(r.faults, second)
	}
}
