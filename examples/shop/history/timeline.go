package history

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Moment holds the figures of the operations that were due in one interval.
type Moment struct {
	Start     Time     `json:"start"`
	All       *Figures `json:"all"`
	Checkouts *Figures `json:"checkouts"`
	Events    []string `json:"events,omitempty"` // those that were under way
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
				m = Moment{Start: start, All: &Figures{Outcomes: map[Outcome]int{}}, Checkouts: &Figures{Kind: Checkout, Outcomes: map[Outcome]int{}}}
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
		m.Events = underWay(records, start, start+Time(every)-1)
		timeline = append(timeline, m)
	}
	return timeline
}

func underWay(records []*Record, start, end Time) []string {
	var names []string
	for _, r := range records {
		for _, e := range r.Events {
			if e.Target != "" && e.Overlaps(start, end) {
				names = append(names, e.Name+" "+e.Target)
			}
		}
	}
	return names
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
		if len(m.Events) > 0 {
			fmt.Fprint(table, "  ", strings.Join(m.Events, ", "))
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush()
}
