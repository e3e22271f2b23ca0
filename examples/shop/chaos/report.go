package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/history"
	"cleave/examples/shop/judge"
	"cleave/examples/shop/rig"
)

// Report is the result of a run.
type Report struct {
	Seed     uint64                     `json:"seed"`
	Faults   int                        `json:"faults"`
	MidFlip  int                        `json:"mid_flip"` // rounds that began while a flip held writes
	Commands map[string]Tally           `json:"commands"`
	Stalls   map[string][]time.Duration `json:"stalls_ns"`        // sorted, by kind of fault and target
	Doubt    time.Duration              `json:"longest_doubt_ns"` // that a participant stayed prepared while one router or coordinator was lost
	Steps    map[string]float64         `json:"steps,omitempty"`  // on a sale day, the sums of the metrics of hot rows and standbys
	Summary  history.Summary            `json:"summary"`
	Verdict  *judge.Verdict             `json:"verdict"`
}

// judge checks the record, and that the faults left nothing behind.
func (h *harness) judge(lasting context.Context, record *history.Record) (*Report, error) {
	ctx, cancel := context.WithTimeout(lasting, 2*rig.CommandTime)
	defer cancel()
	leftovers := errors.Join(h.mover.diverged, h.mover.unexcused(record), h.awaitSettled(ctx), h.awaitRest(ctx), h.verifyCopies(ctx))
	if h.Day {
		heard, err := h.day.feed.drain(ctx)
		record.Feed, leftovers = heard, errors.Join(leftovers, err)
	}
	verdict, err := h.rig.Check(ctx, record)
	if err != nil {
		return nil, errors.Join(leftovers, err)
	}
	report := &Report{Seed: h.Seed, MidFlip: h.midFlip, Commands: h.mover.commands, Doubt: h.longestDoubt, Summary: history.Summarize(0, record), Verdict: verdict}
	report.addStalls(record)
	if h.Day {
		h.say("before the restores: %v", cmp.Or(errors.Join(leftovers, verdict.Err()), errors.New("P1-P7 have held")))
		report.Steps, leftovers = h.day.steps, errors.Join(leftovers, h.day.restoreAll(lasting, record, verdict))
	}
	return report, errors.Join(leftovers, verdict.Err())
}

func (h *harness) awaitSettled(ctx context.Context) error {
	return await(ctx, "prepared transactions are not settled", func() bool {
		return !slices.ContainsFunc(h.rig.StoreDSNs(), func(dsn string) bool {
			conn, err := pgx.Connect(ctx, dsn)
			if err != nil {
				return true
			}
			defer conn.Close(ctx)
			return !errors.Is(conn.QueryRow(ctx, "SELECT FROM pg_prepared_xacts").Scan(), pgx.ErrNoRows)
		})
	})
}

// awaitRest fails if a move is stuck. The mover leaves a group alone while it is changing, and so would not notice.
func (h *harness) awaitRest(ctx context.Context) error {
	return await(ctx, "the groups do not come to rest", func() bool {
		status, err := h.rig.Groups(ctx)
		for _, g := range status {
			if !paired(g) && g.Phase != "declared" && g.Phase != "finished" {
				return false
			}
		}
		return err == nil
	})
}

func (h *harness) verifyCopies(ctx context.Context) error {
	status, err := h.rig.Groups(ctx)
	for _, g := range status {
		if paired(g) {
			_, verifyErr := h.rig.Cleave(ctx, "verify", g.Name)
			err = errors.Join(err, verifyErr)
		}
	}
	return err
}

// addStalls files each event's stall under its name. A cutover that met a fault counts only with the fault.
func (r *Report) addStalls(record *history.Record) {
	r.Stalls = map[string][]time.Duration{}
	waits := record.Waits()
	faults := slices.DeleteFunc(slices.Clone(record.Events), func(e history.Event) bool { return e.Kind == history.Cutover })
	r.Faults = len(faults)
	for _, e := range record.Events {
		stall, name := history.Stall(waits, e), e.Name
		met := slices.ContainsFunc(faults, func(f history.Event) bool { return f != e && f.Overlaps(e.Start, e.End) })
		switch {
		case e.Kind == history.Cutover && met:
			continue
		case e.Kind == history.Cutover:
			name = "cutover without a fault"
		case met:
			name = "one of a pair"
		case strings.HasSuffix(name, idleStore):
			name = "any fault" + idleStore
		}
		r.Stalls[name] = append(r.Stalls[name], stall.Length())
	}
	for _, stalls := range r.Stalls {
		slices.Sort(stalls)
	}
}

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	r.Summary.Print(w)
	for _, name := range slices.Sorted(maps.Keys(r.Steps)) {
		fmt.Fprintf(w, "%9.0f %s\n", r.Steps[name], name)
	}
	fmt.Fprintln(w, "\nLongest time in which no checkout was committed:")
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tcount\tmedian\tp90\tmax")
	for _, name := range slices.Sorted(maps.Keys(r.Stalls)) {
		at := func(q float64) string { return history.Millis(history.Quantile(r.Stalls[name], q)) }
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", name, len(r.Stalls[name]), at(0.5), at(0.9), at(1))
	}
	_ = table.Flush()
	if r.Doubt > 0 {
		fmt.Fprintf(w, "\nLongest time in doubt with a router or coordinator lost: %s\n", history.Millis(r.Doubt))
	}
	fmt.Fprintf(w, "\nseed %d: %d faults, %d aimed at a flip's hold", r.Seed, r.Faults, r.MidFlip)
	for _, verb := range slices.Sorted(maps.Keys(r.Commands)) {
		fmt.Fprintf(w, "; %s: %d done, %d failed", verb, r.Commands[verb].Done, r.Commands[verb].Failed)
	}
	fmt.Fprint(w, "\n\n")
	r.Verdict.Print(w)
}
