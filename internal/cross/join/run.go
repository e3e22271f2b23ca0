package join

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/contain"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
)

const (
	textFormat   = 0
	binaryFormat = 1

	// A guessed top starts at firstFactor times the rows that the query wants, and grows by nextFactor.
	firstFactor = 2
	nextFactor  = 8
	// A statement with more bytes of rows than this is planned for them, where a prepared one may assume few.
	planAfresh = 4 << 10
)

var fetchedBytes = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "cleave_join_fetched_bytes", Help: "How much each statement that spans stores fetched.",
	Buckets: prometheus.ExponentialBuckets(256, 4, 11),
})

var fetchedRows = promauto.NewCounter(prometheus.CounterOpts{
	Name: "cleave_join_fetched_rows_total", Help: "The rows that statements which span stores have fetched, in all their tries.",
})

var errRightsChanged = errors.New("the plan was made for other privileges")

// runner holds the state of one run of a plan.
type runner struct {
	*Request
	clock    []byte
	factor   int
	sizes    []int64    // by scan: what its fetch is expected to take
	spent    int64      // by the fetches so far
	fetched  []fetching // by scan
	declared bool       // the cursors are open

	holder     string // see steady.go
	steadyOpen bool
}

// fetching is one run of one fetch.
type fetching struct {
	allowance   int64
	turn, proof string
	lists       bool
	row         [][]byte
	size        int64
	proved      bool // by a tally
}

// run fetches the rows, and returns the final query and its store.
func (p *plan) run(ctx context.Context, req *Request) (home int, _ wire.Query, _ error) {
	r := &runner{Request: req, factor: p.factor, sizes: slices.Clone(*p.sizes.Load())}
	if p.mayRead != nil && r.answerVoid(p) {
		return r.Optimistic.Nearest(), r.final(p), nil
	}
	if p.fallible && !r.Careful || p.steady != nil {
		r.Mark(p.steady != nil)
	}
	r.holdSteady(ctx, p)
	if err := r.begin(ctx, p); err != nil {
		return 0, wire.Query{}, err
	}
	fetch := r.fetchEnough
	if r.Optimistic != nil {
		fetch = r.readOptimistically
	}
	if err := fetch(ctx, p); err != nil {
		return 0, wire.Query{}, err
	}
	var size int64
	for _, f := range r.fetched {
		size += f.size
	}
	fetchedBytes.Observe(float64(size))
	pipelines := map[int]*wire.Batch{}
	for _, set := range p.setters {
		pipelineTo(pipelines, p.home).Queue(r.bind(set, nil), nil)
	}
	if p.steady != nil {
		r.expectSteady(p, pipelineTo(pipelines, p.home))
	}
	if left := r.closings(p, p.steps)[p.home]; left != nil {
		r.Afterwards(left.Queries)
	}
	return p.home, r.final(p), r.send(ctx, pipelines)
}

func (r *runner) final(p *plan) wire.Query {
	final := r.bind(p.final, nil)
	if final.ResultFormats, final.Origins = r.Query.ResultFormats, p.origins; p.setters != nil {
		final = wire.Query{SQL: final.SQL, Once: true}
	}
	return final
}

// begin checks the privileges on views, and reads the clock that the final statement will go by.
func (r *runner) begin(ctx context.Context, p *plan) error {
	pipelines := map[int]*wire.Batch{}
	for _, q := range p.admit {
		pipelineTo(pipelines, p.home).Queue(q, nil)
	}
	for _, q := range p.alike {
		pipelineTo(pipelines, p.home).Queue(q, func(result wire.Result) error {
			if !isTrue(result) {
				return errRightsChanged
			}
			return nil
		})
	}
	if p.usesClock {
		pipelineTo(pipelines, p.home).Queue(wire.Text(`SELECT cleave.exact_text(cleave.now())`), func(result wire.Result) error {
			r.clock = result.Rows[0][0]
			return nil
		})
	}
	return r.send(ctx, pipelines)
}

// fetchEnough runs the fetches until they have had room, and a guessed top has had enough rows.
func (r *runner) fetchEnough(ctx context.Context, p *plan) error {
	for {
		if fits, err := r.fetchAll(ctx, p); err != nil {
			return err
		} else if !fits {
			continue
		}
		if enough, err := r.enough(ctx, p); err != nil || enough {
			p.sizes.Store(&r.sizes)
			return err
		}
		if err := r.send(ctx, r.closings(p, p.steps)); err != nil {
			return err
		}
		r.factor *= nextFactor
	}
}

// fetchAll runs the fetches, and says whether they fitted the room that it had made.
func (r *runner) fetchAll(ctx context.Context, p *plan) (fits bool, _ error) {
	r.fetched, r.spent, r.declared = make([]fetching, len(p.fetches)), 0, false
	for scan, f := range p.fetches {
		if r.fetched[scan].allowance = allowance(r.sizes[scan]); f != nil && f.sealed {
			r.fetched[scan].turn, r.fetched[scan].proof = rand.Text(), rand.Text()
		}
	}
	if err := r.Memory.cover(ctx, r.sizes); err != nil {
		return false, err
	}
	if r.Cut != nil {
		if err := r.Cut(ctx, func(ctx context.Context) error { return r.declare(ctx, p) }); err != nil {
			_ = r.send(ctx, r.closings(p, 0)) // if this fails so has the transaction, and its cursors go with it
			return false, err
		}
	}
	for step := range p.steps {
		pipelines := map[int]*wire.Batch{}
		r.queueStep(pipelines, p, step)
		if err := r.send(ctx, pipelines); err != nil {
			return false, err
		}
		if l := r.surprised(p, step); l != nil {
			return false, cmp.Or[error](r.send(ctx, r.closings(p, step+1)), l)
		}
		if fits, err := r.account(p, step); !fits {
			return false, cmp.Or(err, r.send(ctx, r.closings(p, step+1)))
		}
	}
	return true, nil
}

func (r *runner) queueStep(pipelines map[int]*wire.Batch, p *plan, step int) {
	for scan, f := range p.fetches {
		if f != nil && f.step == step {
			r.queueFetch(pipelineTo(pipelines, f.store), f, &r.fetched[scan])
		}
	}
}

// surprised returns the lesson of a fetch of this step that has given up, or nil.
func (r *runner) surprised(p *plan, step int) *lesson {
	for scan, f := range p.fetches {
		if f == nil || f.step != step || f.patience == 0 {
			continue
		}
		if rows := float64(r.fetched[scan].count()); rows >= float64(f.patience*int64(r.factor)/int64(p.factor)) {
			return &lesson{scan: scan, drivers: f.drivers, rows: 2 * rows, factor: r.factor}
		}
	}
	return nil
}

// account takes note of the sizes of one step's fetches, and says whether they fitted.
func (r *runner) account(p *plan, step int) (fits bool, _ error) {
	fits = true
	for scan, f := range p.fetches {
		if got := r.fetched[scan]; f != nil && f.step == step {
			r.spent, r.sizes[scan], fits = r.spent+got.size, got.size, fits && got.size <= got.allowance
		}
	}
	if r.spent > int64(r.Limit) {
		err := sqlstate.Errorf(sqlstate.TooLarge, "the statement spans stores and needs more than %d bytes of %s",
			r.Limit, names(r.Statement.Reads))
		err.Hint = hintNarrow
		return false, err
	}
	return fits, nil
}

// closings returns the pipelines that close the cursors of a cut that is of no use, from one step on.
func (r *runner) closings(p *plan, step int) map[int]*wire.Batch {
	pipelines := map[int]*wire.Batch{}
	for _, f := range p.fetches {
		if r.declared && f.onCut && (f.step >= step || f.lingers) {
			pipelineTo(pipelines, f.store).Queue(wire.Text("CLOSE "+f.cursor), nil)
		}
	}
	if r.declared && r.steadyOpen {
		pipelineTo(pipelines, p.home).Queue(wire.Text("CLOSE "+steadyCursor), nil)
	}
	return pipelines
}

func (r *runner) queueFetch(to *wire.Batch, f *fetch, run *fetching) {
	keep := func(result wire.Result) error {
		err := run.keep(f, result)
		if err == nil && r.Fetched != nil {
			r.Fetched(run.count())
		}
		return err
	}
	queue := func(statements ...statement) {
		for _, s := range statements {
			to.Queue(r.bind(s, run), nil)
		}
	}
	binary := []int16{binaryFormat}
	if f.cursor == "" {
		q := r.bind(f.query, run)
		q.ResultFormats = binary
		to.Queue(q, keep)
		return
	}
	if !f.onCut {
		queue(f.query)
	}
	queue(f.before...)
	to.Queue(wire.Query{SQL: "FETCH " + f.cursor + r.comments, ResultFormats: binary, Once: true}, keep)
	if !f.lingers {
		to.Queue(wire.Text("CLOSE "+f.cursor), nil)
	}
	queue(f.after...)
}

// keep takes a fetch's row apart. A function that the statement calls can have read its cursor, or replaced it.
func (run *fetching) keep(f *fetch, result wire.Result) error {
	if len(result.Rows) == 1 && len(result.Rows[0]) >= f.width {
		row := result.Rows[0]
		if size := row[f.width-1]; len(size) == 8 && len(row[0]) == 8 && (!f.sealed || string(row[len(row)-1]) == run.proof) {
			run.row, run.size = row, int64(binary.BigEndian.Uint64(size)) //nolint:gosec // it is an int8
			fetchedRows.Add(float64(run.count()))
			return nil
		}
	}
	return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "cursor %s is cleave's own, and the statement has used it", f.cursor)
}

func (r *runner) enough(ctx context.Context, p *plan) (bool, error) {
	if p.enough == nil {
		return true, nil
	}
	results, err := r.Stores.Exec(ctx, p.home, r.bind(*p.enough, nil))
	return err == nil && isTrue(results[0]), err
}

func isTrue(result wire.Result) bool { return string(result.Rows[0][0]) == "t" }

// bind gives a statement its parameters. Those that it does not use are NULL. Run is the fetch that it is part of, if any.
func (r *runner) bind(s statement, run *fetching) wire.Query {
	q := (&wire.Query{SQL: s.sql}).Extensible(len(r.Query.Params) + int(extras) + len(s.slots))
	inlined := -1
	if s.usual != "" && s.usualFactor == r.factor {
		q.SQL, inlined = s.usual, len(r.Query.Params)+int(factorParam)
	}
	q.SQL += r.comments
	add := func(format int16, value []byte) {
		if s.uses[len(q.Params)+1] && len(q.Params) != inlined {
			q.Append(value, 0, format)
		} else {
			q.Append(nil, pgtype.TextOID, textFormat)
		}
	}
	for i, value := range r.Query.Params {
		if s.types != nil && s.uses[i+1] {
			q.Append(value, s.types[i], r.Query.ParamFormats[i])
		} else {
			add(r.Query.ParamFormats[i], value)
		}
	}
	for _, value := range r.extrasOf(cmp.Or(run, &fetching{})) {
		add(textFormat, value)
	}
	for _, slot := range s.slots {
		array := r.fetched[slot.scan].row[slot.result]
		add(binaryFormat, array)
		q.Once = q.Once || len(array) > planAfresh
	}
	return q
}

func (r *runner) extrasOf(run *fetching) [extras][]byte {
	number := func(n int64) []byte { return strconv.AppendInt(nil, n, 10) }
	return [extras][]byte{
		clockParam: r.clock, factorParam: number(int64(r.factor)), budgetParam: number(int64(r.Limit) - r.spent),
		versionParam: number(r.Statement.Version),
		listParam:    strconv.AppendBool(nil, run.lists), allowanceParam: number(run.allowance), tokenParam: []byte(r.Token), turnParam: []byte(run.turn), proofParam: []byte(run.proof),
	}
}

func pipelineTo(pipelines map[int]*wire.Batch, store int) *wire.Batch {
	if pipelines[store] == nil {
		pipelines[store] = &wire.Batch{}
	}
	return pipelines[store]
}

// send sends the pipelines at once, and waits for them all.
func (r *runner) send(ctx context.Context, pipelines map[int]*wire.Batch) error {
	var others contain.Group
	var own error
	left := len(pipelines)
	for store, f := range pipelines {
		send := func() error { return f.Finish(r.Stores.Exec(ctx, store, f.Queries...)) }
		if left--; left > 0 {
			others.Go(send)
		} else {
			own = send()
		}
	}
	return cmp.Or(others.Wait(), own)
}
