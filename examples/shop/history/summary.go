package history

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"cleave/internal/pg/sqlstate"
)

// Never is the latency of an operation that got no proper answer.
const Never = time.Duration(math.MaxInt64)

// Figures describe one kind of operation of one load.
type Figures struct {
	Load     string          `json:"load"`
	Kind     Kind            `json:"kind"`
	Outcomes map[Outcome]int `json:"outcomes"`
	Goodput  float64         `json:"goodput"` // operations done a second, added up over the records
	P50      time.Duration   `json:"p50_ns"`
	P99      time.Duration   `json:"p99_ns"`
	Max      time.Duration   `json:"max_ns"`

	latencies []time.Duration
}

// Summary holds the figures of generators that ran side by side.
type Summary struct {
	Figures []*Figures `json:"figures"`
	Errors  []*Errors  `json:"errors,omitempty"`
}

// Errors counts the operations that failed with one SQLSTATE, or with none.
type Errors struct {
	Code    string `json:"code"`
	Count   int    `json:"count"`
	Example string `json:"example"`
}

// Summarize leaves out the operations that were due in each record's warm-up.
func Summarize(warmUp time.Duration, records ...*Record) Summary {
	figures := map[[2]string]*Figures{}
	errs := map[string]*Errors{}
	for _, r := range records {
		from := r.Start + Time(warmUp)
		for i := range r.Ops {
			op := &r.Ops[i]
			if op.Due < from {
				continue
			}
			key := [2]string{op.Load, string(op.Kind)}
			if figures[key] == nil {
				figures[key] = &Figures{Load: op.Load, Kind: op.Kind, Outcomes: map[Outcome]int{}}
			}
			figures[key].add(op, r.End.Sub(from))
			if op.Answered() {
				continue
			}
			if errs[op.Code] == nil {
				errs[op.Code] = &Errors{Code: op.Code, Example: fmt.Sprintf("%s: %s", op.Kind, op.Error)}
			}
			errs[op.Code].Count++
		}
	}
	for _, f := range figures {
		f.finish()
	}
	return Summary{
		Figures: slices.SortedFunc(maps.Values(figures), func(a, b *Figures) int {
			return cmp.Or(cmp.Compare(a.Load, b.Load), cmp.Compare(a.Kind, b.Kind))
		}),
		Errors: slices.SortedFunc(maps.Values(errs), func(a, b *Errors) int { return cmp.Compare(a.Code, b.Code) }),
	}
}

func (f *Figures) add(op *Op, span time.Duration) {
	f.Outcomes[op.Outcome]++
	latency := Never
	if op.Answered() {
		latency = op.End.Sub(op.Due)
	}
	f.latencies = append(f.latencies, latency)
	if op.Outcome == Done {
		f.Goodput += 1 / span.Seconds()
	}
}

func (f *Figures) finish() {
	if len(f.latencies) > 0 {
		slices.Sort(f.latencies)
		f.P50, f.P99, f.Max = Quantile(f.latencies, 0.5), Quantile(f.latencies, 0.99), Quantile(f.latencies, 1)
	}
	f.latencies = nil
}

// Of returns the figures of a load's first kind of operation. A load that did nothing was infinitely slow.
func (s Summary) Of(load string) *Figures {
	for _, f := range s.Figures {
		if f.Load == load {
			return f
		}
	}
	return &Figures{Load: load, P50: Never, P99: Never, Max: Never}
}

// Print writes the summary as a table.
func (s Summary) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "load\toperation\tdone/s\tdone\tdeclined\tfailed\tunknown\tp50\tp99\tmax\t")
	for _, f := range s.Figures {
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%d\t%d\t%d\t%d\t%s\t%s\t%s\t\n", f.Load, f.Kind, f.Goodput,
			f.Outcomes[Done], f.Outcomes[Declined], f.Outcomes[Failed], f.Outcomes[Unknown],
			Millis(f.P50), Millis(f.P99), Millis(f.Max))
	}
	_ = table.Flush()
	s.PrintErrors(w)
}

// PrintErrors writes a line for each SQLSTATE.
func (s Summary) PrintErrors(w io.Writer) {
	for _, e := range s.Errors {
		fmt.Fprintf(w, "%d errors with %s, such as %s\n", e.Count, cmp.Or(e.Code, "no SQLSTATE"), e.Example)
	}
}

// Quantile returns the smallest of the sorted durations that at least the fraction q of them do not exceed.
func Quantile(sorted []time.Duration, q float64) time.Duration {
	return sorted[max(0, int(math.Ceil(q*float64(len(sorted))))-1)]
}

// Millis formats a latency.
func Millis(d time.Duration) string {
	if d == Never {
		return "never"
	}
	return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
}

// Failures returns the operations that got no proper answer. Stores must refuse the direct writes, so those do not count. Nor does
// a checkout that was told to run again because its customer was deleted under it, if it then got the foreign key's refusal.
func (r *Record) Failures() []Op {
	deletes, refused := map[int64]Op{}, map[int64]bool{}
	for _, op := range r.Ops {
		if op.Kind == Checkout && op.Code == ForeignKeyViolation {
			refused[op.Customer] = true
		}
		if op.Kind == DeleteCustomer && op.Outcome == Done {
			deletes[op.Customer] = op
		}
	}
	var failures []Op
	for _, op := range r.Ops {
		rival, deleted := deletes[op.Customer]
		overtaken := op.Kind == Checkout && op.Code == sqlstate.Retry && deleted && refused[op.Customer] && rival.Start < op.End && op.Start < rival.End
		if !op.Answered() && op.Kind != Direct && !overtaken {
			failures = append(failures, op)
		}
	}
	return failures
}
