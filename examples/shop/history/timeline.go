package history

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

// Moment holds the figures of the operations that were due in one interval.
type Moment struct {
	Start     Time     `json:"start"`
	All       *Figures `json:"all"`
	Checkouts *Figures `json:"checkouts"`
}

// Timeline shows how a run went, interval by interval. It merges records by their machines' clocks.
type Timeline []Moment

// NewTimeline leaves out direct writes, which stores must refuse.
func NewTimeline(every time.Duration, records ...*Record) Timeline {
	moments := map[Time]Moment{}
	for _, r := range records {
		for i := range r.Ops {
			op := &r.Ops[i]
			if op.Kind == Direct {
				continue
			}
			start := op.Due - op.Due%Time(every)
			m, ok := moments[start]
			if !ok {
				m = Moment{start, &Figures{Outcomes: map[Outcome]int{}}, &Figures{Kind: Checkout, Outcomes: map[Outcome]int{}}}
				moments[start] = m
			}
			if m.All.add(op, every); op.Kind == Checkout {
				m.Checkouts.add(op, every)
			}
		}
	}
	var timeline Timeline
	for _, start := range slices.Sorted(maps.Keys(moments)) {
		m := moments[start]
		m.All.finish()
		m.Checkouts.finish()
		timeline = append(timeline, m)
	}
	return timeline
}

// Print writes a line for each interval.
func (t Timeline) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "due from\tdone/s\terrors\tp50\tp99\tmax\torders/s\terrors\tp50\tp99\tmax\t")
	for _, m := range t {
		fmt.Fprintf(table, "%s\t", time.Unix(0, int64(m.Start)).Format("15:04:05.0"))
		for _, f := range []*Figures{m.All, m.Checkouts} {
			fmt.Fprintf(table, "%.0f\t%d\t%s\t%s\t%s\t", f.Goodput, f.Outcomes[Failed]+f.Outcomes[Unknown], Millis(f.P50), Millis(f.P99), Millis(f.Max))
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush()
}
