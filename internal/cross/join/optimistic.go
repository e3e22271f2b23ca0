package join

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/crashpoint"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// A small statement need not hold anyone's commits. An optimistic read makes two passes over its rows, and proves that they
// stood still.
//
// A fetch is pinned if it asks for rows by a unique key and finds them all. If a second pass finds the same versions,
// then at every moment between there were those rows and no others. Rows that the transaction has written itself need no
// second pass. Any other fetch is open: a row could come and go between two passes.
//
// That takes two transactions. So a glance, which fetches everything and then everything again, stands if no more
// than one has ended meanwhile in each store with an open fetch.
//
// Where stores are too busy for that, there may be one open fetch, and it is read between the pinned fetches' passes. Its
// moment is the statement's.
//
// A cross-store transaction shows in its stores at different times, but one that a pass has shown is at least prepared
// everywhere. So if it has changed a pinned row, the second pass finds a new version or a new xmax. A row whose xmax was
// under way at the first pass follows a barrier, and an open fetch must have every commit that was decided by its moment. In a glance, both
// follow a listing that has no participant which wrote their table. models/optimistic.pml and models/glance.pml check this.

// ErrNeedsCut says that a statement that was read optimistically must be run again. Its transactions are unharmed.
var ErrNeedsCut = errors.New("the statement needs a cut")

// ErrManyRows is an ErrNeedsCut that no tally would help.
var ErrManyRows = fmt.Errorf("%w, for its many rows", ErrNeedsCut)

const (
	optimisticAttempts = 3
	// One whose rows have changed gets up to hopefulAttempts while its plan seldom ends in a cut, which would hold up every commit.
	hopefulAttempts = 12
	// A run that ends in a cut, or a glance that must be repeated, has cost missWeight times what one saves that holds.
	// At a loss of maxMisses, the rest go straight to a cut.
	maxMisses  = 16
	missWeight = 2
	// restlessRuns is how many runs do without a glance after one that found a store too busy.
	restlessRuns = 32
	// A statement that only a glance can prove has so many under way at once, and one more for each that has held in a row. Otherwise a
	// crowd that a flip has held would all try, each with a connection to every store.
	firstGlances = 4
)

var optimisticTotal = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "cleave_join_looks_total",
	Help: "Tries at a statement that spans stores without a cut, by outcome: held, changed, busy, open, short, large, tallied or stirred.",
}, []string{"outcome"})

type outcome string

const (
	held    outcome = "held"
	changed outcome = "changed"
	busy    outcome = "busy"  // for a glance
	open    outcome = "open"  // more than one fetch is
	short   outcome = "short" // a guessed top was
	large   outcome = "large"
	pending outcome = "pending"
	tallied outcome = "tallied"
	stirred outcome = "stirred" // for a tally
)

// Optimistic is what a statement needs to do without a cut. Its transactions are READ COMMITTED.
type Optimistic interface {
	// Loosen says that the queries from now on need not share a transaction.
	Loosen()
	// Nearest returns the one of the statement's stores that costs the least to use.
	Nearest() int
	// Barrier begins one. It is passed once the tables show every transaction that was visible anywhere before the call.
	Barrier(tables []*catalog.Relation) (wait func(context.Context) error)
	// Crossed is false if no commit that is decided can have yet to show in the table.
	Crossed(table *catalog.Relation) bool
	// Lags says whether a fetch between two listings may lack one. It waits for those that it finds.
	Lags(table *catalog.Relation, before, after xact.Listing) (bool, error)
	// Confirm returns nil if all that has been read so far came from the tables' owners.
	Confirm(ctx context.Context) error
	// Overlap offers the rest of the proof, to be run with the final query, which has no effects. If Overlap takes it,
	// the answer counts only once it has held and Confirm has followed.
	Overlap(Proof) bool
}

// Proof is what is left to do once a statement's rows have been fetched.
type Proof struct {
	Ahead  *Probe       // goes in the final query's pipeline, and always holds; nil if there is nothing to do in its store
	Beside func() error // uses the other stores
	Held   func() bool  // is called once, after both
}

func (r *runner) readOptimistically(ctx context.Context, p *plan) error {
	if p.needsQuiet {
		defer p.glancing.Add(-1)
		if p.glancing.Add(1) > firstGlances+p.streak.Load() {
			return ErrNeedsCut
		}
	}
	if !p.usesClock {
		r.Optimistic.Loosen()
	}
	var last outcome
	for try := 0; try < optimisticAttempts || try < hopefulAttempts && last == changed && p.misses.Load() <= missWeight; try++ {
		read := r.glance
		if !p.glances || last != open && p.restless.Load() > 0 && p.restless.Add(-1) >= 0 {
			read = r.readBetween
		}
		result, err := read(ctx, p)
		switch {
		case err != nil || result == pending:
			return err
		case p.count(result):
			return r.Optimistic.Confirm(ctx)
		}
		if result == large {
			p.misses.Add(missWeight)
			return ErrManyRows
		}
		if result == open && last == open {
			break
		}
		if last = result; result == short {
			r.factor *= nextFactor
		} else if err := r.Optimistic.Barrier(r.Statement.Reads)(ctx); err != nil { // most likely a commit is part of the way through
			return err
		}
	}
	p.misses.Add(missWeight)
	return ErrNeedsCut
}

// count records an outcome, and says whether the passes held.
func (p *plan) count(result outcome) bool {
	if optimisticTotal.WithLabelValues(string(result)).Inc(); result != held {
		if p.streak.Store(0); p.needsQuiet && result == busy {
			p.misses.Add(missWeight)
		}
		return false
	}
	p.streak.Add(1)
	if n := p.misses.Load(); n > 0 && n < maxMisses {
		p.misses.CompareAndSwap(n, n-1)
	}
	return true
}

func (r *runner) glance(ctx context.Context, p *plan) (outcome, error) {
	if fits, err := r.firstPass(ctx, p, true); !fits {
		return large, err
	}
	crashpoint.Hit("join/looked")
	pinned, others := p.classify(r.fetched)
	second := r.newSecondPass(p, pinned, others)
	second.lists = true
	if len(second.stores) == 0 {
		return held, nil
	}
	if ahead, beside := second.split(ctx); p.harmless && (ahead == nil || r.hasSmallAnswer(p)) &&
		r.Optimistic.Overlap(Proof{ahead, beside, func() bool { return p.count(second.outcome()) }}) {
		return pending, nil
	}
	err := second.run(ctx)
	return second.outcome(), err
}

// hasSmallAnswer says whether the router can hold back all of the final query's answer, however it joins the rows.
func (r *runner) hasSmallAnswer(p *plan) bool {
	const most = 1 << 20
	rows, width := 1.0, 0.0
	for _, run := range r.fetched {
		n := max(1, float64(run.count()))
		rows, width = rows*n, width+float64(run.size)/n
	}
	return !p.listsRows && rows*width <= most
}

// readBetween reads the one open fetch between two passes over the others.
func (r *runner) readBetween(ctx context.Context, p *plan) (outcome, error) {
	if fits, err := r.firstPass(ctx, p, false); !fits {
		return large, err
	}
	crashpoint.Hit("join/looked")
	pinned, others := p.classify(r.fetched)
	if len(others) > 1 {
		return open, nil
	}
	if err := r.admitIdle(ctx, p); err != nil {
		return open, err
	}
	if len(others) == 1 && p.fetches[others[0]].optimistic.isLate() {
		if whole, err := r.readOpen(ctx, p, others[0]); err != nil || !r.fetched[others[0]].isSmall() {
			return large, err
		} else if !whole {
			return changed, nil
		}
		others = nil
	}
	second := r.newSecondPass(p, pinned, nil)
	prove := func() error {
		if len(others) == 1 { // the first pass took it too early
			width, run := p.fetches[others[0]].width, &r.fetched[others[0]]
			first := run.row
			if whole, err := r.readOpen(ctx, p, others[0]); err != nil || !whole || !slices.EqualFunc(first[:width], run.row[:width], bytes.Equal) {
				second.note(changed)
				return err
			}
		}
		if err := r.barrier(p, second.unsettled())(ctx); err != nil {
			return err
		}
		return second.run(ctx)
	}
	atHome := slices.ContainsFunc(slices.Concat(pinned, others), func(scan int) bool { return p.fetches[scan].store == p.home })
	if p.harmless && !atHome && r.Optimistic.Overlap(Proof{Beside: prove, Held: func() bool { return p.count(second.outcome()) }}) {
		return pending, nil
	}
	err := prove()
	return second.outcome(), err
}

// admitIdle has the stores check the privileges for the fetches that no pass will run.
func (r *runner) admitIdle(ctx context.Context, p *plan) error {
	pipelines := map[int]*wire.Batch{}
	for scan, f := range p.fetches {
		if f.optimistic.isLate() && p.isIdle(scan, r.fetched) {
			q := r.bind(f.query, nil)
			q.SQL += " LIMIT 0"
			pipelineTo(pipelines, f.store).Queue(q, nil)
		}
	}
	return r.send(ctx, pipelines)
}

// readOpen says whether the fetch has every commit that was decided by its moment.
func (r *runner) readOpen(ctx context.Context, p *plan, scan int) (whole bool, _ error) {
	defer crashpoint.Hit("join/read")
	f := p.fetches[scan]
	if !r.Optimistic.Crossed(f.optimistic.table) {
		return true, r.fetchSome(ctx, p, []int{scan})
	}
	var listings []xact.Listing
	keep := func(result wire.Result) error {
		listings = append(listings, xact.ParseListing(result.Rows[0]))
		return nil
	}
	var to wire.Batch
	to.Queue(wire.Query{SQL: xact.ListingSQL}, keep)
	r.queueFetch(&to, f, &r.fetched[scan])
	to.Queue(wire.Query{SQL: xact.ListingSQL}, keep)
	if err := r.send(ctx, map[int]*wire.Batch{f.store: &to}); err != nil {
		return false, err
	}
	lags, err := r.Optimistic.Lags(f.optimistic.table, listings[0], listings[1])
	return !lags, err
}

func (r *runner) firstPass(ctx context.Context, p *plan, lateToo bool) (fits bool, _ error) {
	r.fetchNothing(p)
	for step := range p.steps {
		var scans []int
		for scan, f := range p.fetches {
			if f.step == step && (lateToo || !f.optimistic.isLate()) {
				scans = append(scans, scan)
			}
		}
		err := r.fetchSome(ctx, p, scans)
		if err != nil || slices.ContainsFunc(r.fetched, func(run fetching) bool { return !run.isSmall() }) {
			return false, err
		}
	}
	return true, nil
}

// fetchNothing gives every fetch no rows.
func (r *runner) fetchNothing(p *plan) {
	r.fetched = make([]fetching, len(p.fetches))
	for scan, f := range p.fetches {
		r.fetched[scan].row = make([][]byte, f.width)
		r.fetched[scan].row[0] = make([]byte, 8)
	}
}

func (r *runner) barrier(p *plan, scans []int) (wait func(context.Context) error) {
	var tables []*catalog.Relation
	for _, scan := range scans {
		tables = append(tables, p.fetches[scan].optimistic.table)
	}
	return r.Optimistic.Barrier(tables)
}

func (r *runner) fetchSome(ctx context.Context, p *plan, scans []int) error {
	pipelines := map[int]*wire.Batch{}
	for _, scan := range scans {
		f := p.fetches[scan]
		r.queueFetch(pipelineTo(pipelines, f.store), f, &r.fetched[scan])
	}
	return r.send(ctx, pipelines)
}

// classify sorts the fetches after a first pass. It leaves out those that need no proof.
func (p *plan) classify(fetched []fetching) (pinned, others []int) {
	for scan, f := range p.fetches {
		switch run := &fetched[scan]; {
		case p.isIdle(scan, fetched):
		case !f.optimistic.keyed || !run.says(f, completeResult):
			others = append(others, scan)
		case !run.says(f, ownResult):
			pinned = append(pinned, scan)
		}
	}
	return pinned, others
}

// isIdle says that a fetch does not matter, as a filter is false or a parent has no rows.
func (p *plan) isIdle(scan int, fetched []fetching) bool {
	f := p.fetches[scan]
	return f.optimistic.void || slices.ContainsFunc(f.parents, func(parent int) bool { return fetched[parent].count() == 0 || p.isIdle(parent, fetched) })
}

func (run *fetching) count() uint64 { return binary.BigEndian.Uint64(run.row[0]) }

func (run *fetching) isSmall() bool { return run.size <= smallFetch && run.count() < fewRows }

// says returns one of a keyed fetch's boolean results. NULL, for no rows, is true.
func (run *fetching) says(f *fetch, result int) bool {
	return !bytes.Equal(run.row[f.width+result], []byte{0})
}
