// Package demo splits a live shop's database, and shows whether every promise held.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/examples/shop/schema"
	"cleave/examples/shop/traffic"
	"cleave/internal/base/sleep"
	"cleave/internal/ops/dev"
)

const (
	shownLines = 6  // of a command's output
	mostProbes = 15 // of each kind, a second
)

// Options tune the demo.
type Options struct {
	Cleave string        // the program
	Rate   float64       // flash-sale orders a second
	Pause  time.Duration // traffic between two steps
	Plain  bool          // load the plain shop
}

type demo struct {
	Options
	out     io.Writer
	began   time.Time
	rig     *rig.Rig
	traffic *traffic.Generator
}

// Run returns nil only if every promise held and no client saw an error.
func Run(ctx context.Context, out io.Writer, o Options) error {
	d := &demo{Options: o, out: out, began: time.Now()}
	d.say("Starting etcd, 2 routers, coordinators, movers, and 4 stores of 3 PostgreSQL nodes")
	return rig.With(ctx, dev.Options{Launch: dev.Launch{Binary: o.Cleave}}, func(r *rig.Rig) ([]*history.Record, error) {
		defer d.say("Stopping the cluster")
		d.rig = r
		if err := d.open(ctx); err != nil {
			return nil, err
		}
		err := d.split(ctx)
		record := d.traffic.Stop()
		if err == nil {
			err = d.report(ctx, record)
		}
		return []*history.Record{record}, err
	})
}

func (d *demo) say(format string, args ...any) {
	fmt.Fprintf(d.out, "%5.1fs  %s\n", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
}

// open loads the shop and lets the customers in.
func (d *demo) open(ctx context.Context) (err error) {
	d.say("Dashboard: http://%s", d.rig.Config.Control[0].HTTP)
	d.say("Loading the shop into the store \"shared\"")
	size := schema.Default
	size.Plain = d.Plain
	if err := d.rig.Load(ctx, size); err != nil {
		return err
	}
	d.say("Starting a flash sale at %.0f orders/s, with cancellations, read-backs, joins and racing deletes", d.Rate)
	d.traffic, err = traffic.Start(ctx, traffic.Config{
		Routers: d.rig.DSNs(), Stores: d.rig.StoreDSNs(), Conns: 12,
		Loads: append(traffic.Probes(min(d.Rate/15, mostProbes)), traffic.Load{Name: "flash", Rate: d.Rate, Conns: 8 + int(d.Rate/8)}),
	})
	return err
}

func (d *demo) split(ctx context.Context) error {
	releaseDirect := d.traffic.HoldDirect() // cleave would refuse to move their tables
	defer releaseDirect()
	var steps, last [][]string
	for _, g := range d.rig.Size.Groups() {
		steps = append(steps, rig.Declare(g), []string{"check", g.Name, "--to", g.Name},
			[]string{"move", g.Name, "--to", g.Name}, []string{"flip", g.Name})
	}
	steps = append(steps, []string{"reverse", "inventory"}, []string{"flip", "inventory"})
	for _, g := range d.rig.Size.Groups() {
		last = append(last, []string{"verify", g.Name}, []string{"finish", g.Name})
	}
	d.trade(ctx)
	if err := d.steps(ctx, steps); err != nil {
		return err
	}
	d.say("Stray jobs now write straight to all four stores. Only a table's owner may accept that")
	releaseDirect()
	d.trade(ctx)
	if err := d.steps(ctx, last); err != nil {
		return err
	}
	d.trade(ctx)
	return d.requireSplit(ctx)
}

func (d *demo) steps(ctx context.Context, steps [][]string) error {
	for _, args := range steps {
		if err := d.step(ctx, args); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) step(ctx context.Context, args []string) error {
	d.say("$ cleave %s", strings.Join(args, " "))
	if args[0] == "flip" || args[0] == "reverse" {
		defer d.trade(ctx)
		defer d.traffic.Mark(history.Cutover, args[0], args[1])()
	}
	out, err := d.rig.Cleave(ctx, args...)
	lines := slices.Collect(strings.Lines(out))
	if len(lines) > shownLines {
		lines = append(lines[:shownLines], "...\n")
	}
	for _, line := range lines {
		fmt.Fprint(d.out, "          ", line)
	}
	return err
}

// trade lets the shop run for a while, and says how it is doing.
func (d *demo) trade(ctx context.Context) {
	before := d.traffic.Orders()
	if sleep.For(ctx, d.Pause) {
		orders := d.traffic.Orders()
		d.say("%d orders so far, %.0f a second", orders, float64(orders-before)/d.Pause.Seconds())
	}
}

func (d *demo) requireSplit(ctx context.Context) error {
	status, err := d.rig.Groups(ctx)
	if err != nil {
		return err
	}
	for _, g := range d.rig.Size.Groups() {
		if store := status[g.Name].Store; store != g.Name {
			return fmt.Errorf("the group %s ended up in the store %q", g.Name, store)
		}
	}
	return nil
}

func (d *demo) report(ctx context.Context, record *history.Record) error {
	d.say("Checking %d recorded operations against the final data", len(record.Ops))
	verdict, err := d.rig.Check(ctx, record)
	if err != nil {
		return err
	}
	fmt.Fprintln(d.out, "\nLongest time in which no checkout was committed:")
	waits := record.Waits()
	for _, e := range record.Events {
		fmt.Fprintf(d.out, "  %-18s %10s\n", e.Name+" "+e.Target, history.Millis(history.Stall(waits, e).Length()))
	}
	flash := history.Summarize(0, record).Of("flash")
	fmt.Fprintf(d.out, "\nFlash sale, through all of it: %.0f orders/s, p50 %s, p99 %s\n", flash.Goodput, history.Millis(flash.P50), history.Millis(flash.P99))
	failures := record.Failures()
	fmt.Fprintf(d.out, "Errors seen by the routers' clients: %d\n\n", len(failures))
	verdict.Print(d.out)
	fmt.Fprintln(d.out)
	if len(failures) > 0 {
		return errors.Join(verdict.Err(), fmt.Errorf("clients saw errors, first %s at %s: %s", failures[0].Kind, failures[0].End, failures[0].Error))
	}
	return verdict.Err()
}
