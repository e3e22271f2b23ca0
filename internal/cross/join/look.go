package join

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/crashpoint"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// A small statement need not hold anyone's commits. It looks at its rows twice, and proves that they stood still.
//
// A fetch is pinned if it asks for rows by a unique key and finds them all. If a second look finds the same versions,
// then at every moment between there were those rows and no others. Any other fetch is open: a row could come and go
// between two looks. So there may be one open fetch, and it is read between the pinned fetches' looks. Its moment is
// the statement's.
//
// A cross-store transaction shows in its stores at different times. The open fetch follows a barrier, so it lacks none
// that a first look has shown. And one that it shows is at least prepared everywhere by then. So if that has changed a
// pinned row, the second look finds a new version or a new xmax. Only if the first found an xmax that was under way
// does the second need a barrier too. models/look.pml checks this.

// ErrNeedsCut says that a statement with Looks must be run again without. Its transactions are unharmed.
var ErrNeedsCut = errors.New("the statement needs a cut")

const (
	lookAttempts = 3
	// maxMisses is how many runs in a row may end in a cut before the rest of the plan's go straight to one.
	maxMisses = 16
)

var looksTotal = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "cleave_join_looks_total", Help: "Tries at a statement that spans stores without a cut, by outcome: held, changed, open or large.",
}, []string{"outcome"})

type outcome string

const (
	held    outcome = "held"
	changed outcome = "changed"
	open    outcome = "open" // more than one fetch is
	large   outcome = "large"
	pending outcome = "pending"
)

// Looks is what a statement needs to do without a cut. Its transactions are READ COMMITTED.
type Looks interface {
	// Loosen says that the queries from now on need not share a transaction.
	Loosen()
	// Barrier begins one. It is passed once the tables show every transaction that was visible anywhere before the call.
	Barrier(tables []*catalog.Relation) (wait func(context.Context) error)
	// Confirm returns nil if all that has been read so far came from the tables' owners.
	Confirm(ctx context.Context) error
	// Overlap offers the rest of the proof, to be run beside the final query. That query has no effects, and the proof
	// does not use its store. If Overlap takes it, the answer counts only once it has held and Confirm has followed.
	Overlap(proof func() (held bool, err error)) bool
}

func (r *runner) lookUntilStill(ctx context.Context, p *plan) error {
	if !p.usesClock {
		r.Looks.Loosen()
	}
	var last outcome
	for range lookAttempts {
		result, err := r.look(ctx, p)
		switch {
		case err != nil || result == pending:
			return err
		case p.count(result):
			return r.Looks.Confirm(ctx)
		}
		if result == large || result == open && last == open {
			break
		}
		// Most likely a transaction that wrote the rows is part of the way through its commit.
		if err := r.Looks.Barrier(r.Statement.Reads)(ctx); err != nil {
			return err
		}
		last = result
	}
	p.misses.Add(1)
	return ErrNeedsCut
}

// count records an outcome, and says whether the looks held.
func (p *plan) count(result outcome) bool {
	if looksTotal.WithLabelValues(string(result)).Inc(); result == held && p.misses.Load() != 0 {
		p.misses.Store(0)
	}
	return result == held
}

func (r *runner) look(ctx context.Context, p *plan) (outcome, error) {
	barrierFor := r.openBarrier(p)
	if fits, err := r.firstLook(ctx, p); !fits {
		return large, err
	}
	crashpoint.Hit("join/looked")
	pinned, others := p.classify(r.fetched)
	if len(others) > 1 {
		return open, nil
	}
	barrier := barrierFor(pinned, others)
	if len(others) == 1 && p.fetches[others[0]].look.isLate() {
		if err := r.readOpen(ctx, p, others, barrier); err != nil || !r.fetched[others[0]].isSmall() {
			return large, err
		}
		others = nil
	}
	prove := func() (outcome, error) {
		if len(others) == 1 { // the first look took it too early
			width, run := p.fetches[others[0]].width, &r.fetched[others[0]]
			first := run.row
			if err := r.readOpen(ctx, p, others, barrier); err != nil || !slices.EqualFunc(first[:width], run.row[:width], bytes.Equal) {
				return changed, err
			}
		}
		return r.secondLook(ctx, p, pinned)
	}
	atHome := slices.ContainsFunc(slices.Concat(pinned, others), func(scan int) bool { return p.fetches[scan].store == p.home })
	if p.harmless && !atHome && r.Looks.Overlap(func() (bool, error) {
		result, err := prove()
		return err == nil && p.count(result), err
	}) {
		return pending, nil
	}
	return prove()
}

// lone is an open fetch that was lately all that mattered, as when a key has no row. Its barrier then need not follow a
// first look, so for some runs it begins ahead of one.
type lone struct {
	scan int
	left atomic.Int32
}

// openBarrier comes before a first look. What it returns gives the open fetch its barrier, once that look is classified.
func (r *runner) openBarrier(p *plan) func(pinned, others []int) func(context.Context) error {
	const runs = 8
	var early func(context.Context) error
	last := p.lone.Load()
	if last != nil && last.left.Add(-1) >= 0 {
		early = r.barrier(p, []int{last.scan})
	}
	return func(pinned, others []int) func(context.Context) error {
		if len(pinned) == 0 && len(others) == 1 {
			next := &lone{scan: others[0]}
			next.left.Store(runs)
			if p.lone.Store(next); early != nil && last.scan == next.scan {
				return early
			}
		}
		return r.barrier(p, others)
	}
}

func (r *runner) readOpen(ctx context.Context, p *plan, scans []int, barrier func(context.Context) error) error {
	if err := barrier(ctx); err != nil {
		return err
	}
	defer crashpoint.Hit("join/read")
	return r.fetchSome(ctx, p, scans)
}

// secondLook says whether the pinned fetches would still find the same versions.
func (r *runner) secondLook(ctx context.Context, p *plan, pinned []int) (outcome, error) {
	var busy []int
	var differs atomic.Bool
	flights := map[int]*flight{}
	for _, scan := range pinned {
		f, first := p.fetches[scan], &r.fetched[scan]
		quiet := first.says(f, quietResult)
		if !quiet {
			busy = append(busy, scan)
		}
		flightTo(flights, f.store).add(r.bind(f.look.versions, nil), func(result wire.Result) error {
			if !sameVersions(string(first.row[f.width+versionsResult]), result.Rows, quiet) {
				differs.Store(true)
			}
			return nil
		})
	}
	if err := r.barrier(p, busy)(ctx); err != nil {
		return "", err
	}
	if err := r.fly(ctx, flights); err != nil || differs.Load() {
		return changed, err
	}
	return held, nil
}

func sameVersions(first string, second [][][]byte, lockersToo bool) bool {
	lockers := map[string]string{}
	for row := range strings.SplitSeq(first, ";") {
		if version, locker, ok := strings.Cut(row, " "); ok {
			lockers[version] = locker
		}
	}
	return len(second) == len(lockers) && !slices.ContainsFunc(second, func(row [][]byte) bool {
		locker, ok := lockers[string(row[0])]
		return !ok || lockersToo && locker != string(row[1])
	})
}

func (r *runner) firstLook(ctx context.Context, p *plan) (fits bool, _ error) {
	r.fetched = make([]fetching, len(p.fetches))
	for step := range p.steps {
		var scans []int
		for scan, f := range p.fetches {
			if f.step != step {
				continue
			}
			run := &r.fetched[scan]
			run.row = make([][]byte, f.width)
			if run.row[0] = make([]byte, 8); !f.look.isLate() {
				scans = append(scans, scan)
			}
		}
		err := r.fetchSome(ctx, p, scans)
		if err != nil || slices.ContainsFunc(r.fetched, func(run fetching) bool { return run.row != nil && !run.isSmall() }) {
			return false, err
		}
	}
	return true, nil
}

func (r *runner) barrier(p *plan, scans []int) (wait func(context.Context) error) {
	var tables []*catalog.Relation
	for _, scan := range scans {
		tables = append(tables, p.fetches[scan].look.table)
	}
	return r.Looks.Barrier(tables)
}

func (r *runner) fetchSome(ctx context.Context, p *plan, scans []int) error {
	flights := map[int]*flight{}
	for _, scan := range scans {
		f := p.fetches[scan]
		r.queueFetch(flightTo(flights, f.store), f, &r.fetched[scan])
	}
	return r.fly(ctx, flights)
}

// classify sorts the fetches after a first look. It leaves out those that do not matter, as a parent has no rows.
func (p *plan) classify(fetched []fetching) (pinned, others []int) {
	var idle func(scan int) bool
	idle = func(scan int) bool {
		return slices.ContainsFunc(p.fetches[scan].look.parents, func(parent int) bool { return fetched[parent].count() == 0 || idle(parent) })
	}
	for scan, f := range p.fetches {
		switch {
		case idle(scan):
		case f.look.keyed && fetched[scan].says(f, completeResult):
			pinned = append(pinned, scan)
		default:
			others = append(others, scan)
		}
	}
	return pinned, others
}

func (run *fetching) count() uint64 { return binary.BigEndian.Uint64(run.row[0]) }

func (run *fetching) isSmall() bool { return run.size <= smallFetch && run.count() < fewRows }

// says returns one of a keyed fetch's boolean results. NULL, for no rows, is true.
func (run *fetching) says(f *fetch, result int) bool {
	return !bytes.Equal(run.row[f.width+result], []byte{0})
}
