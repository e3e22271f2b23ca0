package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"cleave/examples/shop/rig"
	"cleave/examples/shop/schema"
)

// Plan is the course of a split.
type Plan struct {
	Order   []string // the groups, each of which is finished before the next begins
	Reverse string   // the group that is flipped back and then flipped again, if any
}

// Groups names the groups that a split moves.
func Groups() []string {
	var names []string
	for _, g := range schema.Default.Groups() {
		names = append(names, g.Name)
	}
	return names
}

// NewPlan draws from the seed whichever of the order and the reversed group is not given.
func NewPlan(seed uint64, order []string, reverse string) (Plan, error) {
	random, groups := rand.New(rand.NewPCG(seed, 0)), Groups()
	random.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	if len(order) == 0 {
		order = groups
	}
	if reverse == "" {
		reverse = order[random.IntN(len(order))]
	}
	if !slices.Equal(slices.Sorted(slices.Values(order)), slices.Sorted(slices.Values(groups))) || !slices.Contains(groups, reverse) {
		return Plan{}, fmt.Errorf("the order must name each of %s once, and the reversal one of them", strings.Join(Groups(), ", "))
	}
	return Plan{order, reverse}, nil
}

func (p Plan) String() string {
	return fmt.Sprintf("%s, with %s reversed", strings.Join(p.Order, ", then "), p.Reverse)
}

// step is one of cleave's commands.
type step struct {
	group string
	args  []string
}

// steps sends the nth of Groups to the nth store after the first, going round if need be.
// A group outlives its tables, so each name ends in a number that no earlier shop on the cluster has used.
func (p Plan) steps(ctx context.Context, r *rig.Rig, feeds bool) ([]step, error) {
	earlier, err := r.Groups(ctx)
	if err != nil {
		return nil, err
	}
	var steps []step
	stores := r.Config.Stores[1:]
	for _, name := range p.Order {
		i := slices.Index(Groups(), name)
		g := r.Size.Groups()[i]
		g.Name += "_" + strconv.Itoa(len(earlier))
		commands := [][]string{rig.Declare(g), {"move", g.Name, "--to", stores[i%len(stores)].Name}, {"flip", g.Name}}
		if name == p.Reverse {
			commands = append(commands, []string{"reverse", g.Name}, []string{"flip", g.Name})
		}
		for _, args := range append(commands, []string{"finish", g.Name}) {
			if feeds && (args[0] == "flip" || args[0] == "reverse") {
				args = append(args, "--carry-feeds")
			}
			steps = append(steps, step{name, args})
		}
	}
	return steps, nil
}
