package check

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"cleave/internal/move/traffic"
	"cleave/internal/sql/catalog"
)

// Verdict says what a move does to something that applications rely on.
type Verdict string

// The verdicts, the worst first.
const (
	BlocksMove Verdict = "blocks the move"
	BlocksFlip Verdict = "blocks the flip"
	NoEstimate Verdict = "no estimate" // it works, unless it fetches too much
	Costs      Verdict = "kept at this cost"
	Kept       Verdict = "kept"
)

var verdicts = []Verdict{BlocksMove, BlocksFlip, NoEstimate, Costs, Kept}

// Finding is one thing that crosses the group's border, or that stands in the way.
type Finding struct {
	Verdict Verdict `json:"verdict"`
	Kind    string  `json:"kind"`
	Subject string  `json:"subject"`
	Detail  string  `json:"detail"`
	Action  string  `json:"action,omitempty"` // what to do
	Name    string  `json:"name,omitempty"`   // of one that blocks, for --force

	Application string  `json:"application,omitempty"`
	PerSecond   float64 `json:"per_second,omitempty"`
	Rows        float64 `json:"rows,omitempty"` // that each run would fetch, if its tables are large

	across   []*catalog.Relation // the tables between which each use pays
	identity string              // a Subject that names no store
	headline string              // a shorter Subject
	refused  bool                // it is recorded traffic that routers would refuse
	uses     int64               // that the routers have counted, which ranks what has no rate yet
}

func (f Finding) String() string {
	s := fmt.Sprintf("%s %s", f.Kind, cmp.Or(f.headline, f.Subject))
	if f.Application != "" {
		s += " from " + f.Application
	}
	if f.PerSecond > 0 {
		s += fmt.Sprintf(" (%.4g a second)", f.PerSecond)
	}
	if f.Name != "" {
		s += " [" + f.Name + "]"
	}
	s += "\n    " + f.Detail
	if f.Action != "" {
		s += "\n    What to do: " + f.Action
	}
	return s
}

// Estimate is the size of a move. Rows come from the planner's statistics.
type Estimate struct {
	Tables     int     `json:"tables"`
	Rows       int64   `json:"rows"`
	DiskBytes  int64   `json:"disk_bytes"` // on each node of the target, with indexes
	MinSeconds float64 `json:"min_seconds"`
	MaxSeconds float64 `json:"max_seconds"`
}

// Report is the outcome of a check.
type Report struct {
	Group    string    `json:"group"`
	From     string    `json:"from"`
	To       string    `json:"to"`
	Findings []Finding `json:"findings"` // the worst first, and of those the most frequent
	Estimate Estimate  `json:"estimate"`
	Borders  []Border  `json:"borders"`

	Hot []traffic.Standing `json:"hot"` // of the transactions that write the group
}

// Refusals lists the recorded statements and transactions that routers would refuse after the flip.
func (r *Report) Refusals() []Finding {
	return slices.DeleteFunc(slices.Clone(r.Findings), func(f Finding) bool { return !f.refused })
}

func (r *Report) sort() {
	slices.SortStableFunc(r.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(slices.Index(verdicts, a.Verdict), slices.Index(verdicts, b.Verdict)),
			cmp.Compare(b.PerSecond, a.PerSecond), cmp.Compare(b.uses, a.uses))
	})
}

// nameBlockers gives each a name that it has in every report.
func (r *Report) nameBlockers() {
	for i, f := range r.Findings {
		if f.Verdict == BlocksMove || f.Verdict == BlocksFlip {
			r.Findings[i].Name = fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Appendln(nil, f.Kind, f.Subject, f.Application)))
		}
	}
}

// Waive returns a check's error without the findings of these names, and nil if it has no others.
func Waive(err error, names []string) error {
	blocked, ok := errors.AsType[*BlockedError](err)
	if !ok {
		return err
	}
	rest := slices.DeleteFunc(slices.Clone(blocked.Findings), func(f Finding) bool { return slices.Contains(names, f.Name) })
	if len(rest) == 0 {
		return nil
	}
	return &BlockedError{blocked.Group, blocked.To, rest}
}

// With returns the findings that have one of the verdicts.
func (r *Report) With(wanted ...Verdict) []Finding {
	return slices.DeleteFunc(slices.Clone(r.Findings), func(f Finding) bool { return !slices.Contains(wanted, f.Verdict) })
}

// BlockedError lists the findings that stop a move or a flip.
type BlockedError struct {
	Group, To string
	Findings  []Finding
}

func (e *BlockedError) Error() string {
	const most = 5
	var b strings.Builder
	fmt.Fprintf(&b, "group %s cannot go to store %s yet. These block it:", e.Group, e.To)
	for _, f := range e.Findings[:min(len(e.Findings), most)] {
		fmt.Fprintf(&b, "\n  %s", f)
	}
	if len(e.Findings) > most {
		fmt.Fprintf(&b, "\n  and %d more; see `cleave check %s --to %s`", len(e.Findings)-most, e.Group, e.To)
	}
	return b.String()
}

// Err returns a BlockedError if anything blocks the move.
func (r *Report) Err() error { return r.blocked(BlocksMove) }

// FlipErr returns a BlockedError if anything blocks the move or its flip.
func (r *Report) FlipErr() error { return r.blocked(BlocksMove, BlocksFlip) }

func (r *Report) blocked(by ...Verdict) error {
	r.nameBlockers()
	if findings := r.With(by...); len(findings) > 0 {
		return &BlockedError{r.Group, r.To, findings}
	}
	return nil
}
