// Package peak plays a large application's busiest day while all its groups move.
package peak

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"cleave/examples/shop/history"
	"cleave/examples/shop/judge"
	"cleave/examples/shop/rig"
	"cleave/examples/shop/schema"
	"cleave/examples/shop/traffic"
	"cleave/internal/base/sleep"
	"cleave/internal/ops/dev"
)

const (
	calm       = 3 * time.Second // before the first step, and after the last
	migrations = 0.2             // a second
	probes     = 2               // of each kind, a second
)

// shares are the loads' parts of the rate.
var shares = []traffic.Load{
	{Name: "point-read", Rate: 0.72}, {Name: "revise", Rate: 0.13}, {Name: "flash", Rate: 0.09}, {Name: "transfer", Rate: 0.03},
	{Name: "job", Rate: 0.026}, {Name: "audit", Rate: 0.002}, {Name: "slow", Rate: 0.002},
}

// Mix returns those loads. The slow ones have a connection for each second of their arrivals, and the others name no number.
func Mix(rate float64) []traffic.Load {
	loads := slices.Clone(shares)
	for i := range loads {
		l := &loads[i]
		if l.Rate *= rate; l.Name == "slow" || l.Name == "audit" {
			l.Conns = 1 + int(l.Rate)
		}
	}
	return loads
}

// Options describe the day.
type Options struct {
	Cleave  string
	Rate    float64 // transactions a second
	Audits  float64 // a second, if not their share of the rate
	Tables  int
	Routers int
	Moves   int      // how many of the groups move
	Without []string // loads
	KeepIn  string
}

// Loads returns the day's traffic.
func (o Options) Loads() []traffic.Load {
	loads := append(traffic.Probes(probes), traffic.Load{Name: "migrate", Rate: migrations, Conns: 1})
	for _, l := range Mix(o.Rate) {
		if l.Name == "audit" && o.Audits > 0 {
			l.Rate, l.Conns = o.Audits, 1+int(o.Audits)
		}
		l.Conns += 2*o.Routers + 4 + int(l.Rate/10)
		loads = append(loads, l)
	}
	return slices.DeleteFunc(loads, func(l traffic.Load) bool { return l.Name == "direct" || slices.Contains(o.Without, l.Name) })
}

// Run returns nil only if every promise held. It holds each step of a move to P5, and not only the flips.
func Run(ctx context.Context, out io.Writer, o Options) error {
	cluster := dev.Options{Shape: dev.Shape{Routers: o.Routers}, Launch: dev.Launch{Binary: o.Cleave}}
	return rig.With(ctx, cluster, func(r *rig.Rig) ([]*history.Record, error) {
		size := schema.Default
		size.Tables, r.KeepIn = o.Tables, o.KeepIn
		if err := r.Load(ctx, size); err != nil {
			return nil, err
		}
		g, err := traffic.Start(ctx, traffic.Config{Routers: r.DSNs(), Loads: o.Loads()})
		if err != nil {
			return nil, err
		}
		err = split(ctx, out, r, g, o.Moves)
		record := g.Stop()
		return []*history.Record{record}, errors.Join(err, report(ctx, out, r, record))
	})
}

func split(ctx context.Context, out io.Writer, r *rig.Rig, g *traffic.Generator, moves int) error {
	var steps, last [][]string
	groups := r.Size.Groups()
	for i, group := range groups[:min(moves, len(groups))] {
		to := r.Config.Stores[1+i%(len(r.Config.Stores)-1)].Name
		steps = append(steps, rig.Declare(group), []string{"move", group.Name, "--to", to}, []string{"flip", group.Name})
		last = append(last, []string{"finish", group.Name})
	}
	reversed := last[min(2, len(last)-1)][1]
	sleep.For(ctx, calm)
	defer sleep.For(ctx, calm)
	for _, args := range slices.Concat(steps, [][]string{{"reverse", reversed}, {"flip", reversed}}, last) {
		group := args[1]
		if args[0] == "group" {
			group = args[2]
		}
		fmt.Fprintln(out, time.Now().Format(time.TimeOnly), args[0], group)
		end := g.Mark(history.Cutover, args[0], group)
		_, err := r.Cleave(ctx, args...)
		if end(); err != nil {
			return err
		}
	}
	return nil
}

func report(ctx context.Context, out io.Writer, r *rig.Rig, record *history.Record) error {
	for _, e := range record.Events {
		var slowest history.Op
		var late int
		for i := range record.Ops {
			op := &record.Ops[i]
			if op.Kind.Reads() || !e.Overlaps(op.Start, op.End) {
				continue
			}
			if op.End.Sub(op.Start) > judge.StallLimit {
				late++
			}
			if op.End-op.Start > slowest.End-slowest.Start {
				slowest = *op
			}
		}
		fmt.Fprintf(out, "%-18s took %5.1f s; slowest write %s (%s), %d over 2 s\n", e.Name+" "+e.Target, e.End.Sub(e.Start).Seconds(),
			history.Millis(slowest.End.Sub(slowest.Start)), cmp.Or(slowest.Load, "none"), late)
	}
	history.Summarize(0, record).Print(out)
	verdict, err := r.Check(ctx, record)
	if err != nil {
		return err
	}
	verdict.Print(out)
	return verdict.Err()
}
