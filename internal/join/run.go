package join

import (
	"context"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"cleave/internal/sqlstate"
	"cleave/internal/wire"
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

// runner holds the state of one run of a plan.
type runner struct {
	*Request
	clock    []byte
	factor   int
	spent    int
	results  [][][]byte // by scan
	declared bool       // the cursors are open
}

func (p *plan) run(ctx context.Context, req *Request) (wire.Query, error) {
	r := &runner{Request: req, factor: firstFactor}
	if err := r.begin(ctx, p); err != nil {
		return wire.Query{}, err
	}
	for ; ; r.factor *= nextFactor {
		if err := r.fetchAll(ctx, p); err != nil {
			return wire.Query{}, err
		}
		if enough, err := r.enough(ctx, p); err != nil {
			return wire.Query{}, err
		} else if enough {
			break
		}
	}
	fetchedBytes.Observe(float64(r.spent))
	flights := map[int]*flight{}
	for _, set := range p.setters {
		flightTo(flights, p.home).add(r.bind(set), nil)
	}
	final := r.bind(p.final)
	if final.ResultFormats = req.Query.ResultFormats; p.setters != nil {
		final = wire.Query{SQL: final.SQL, Once: true}
	}
	return final, r.fly(ctx, flights)
}

// begin checks the privileges on views, and reads the clock that the final statement will go by.
func (r *runner) begin(ctx context.Context, p *plan) error {
	flights := map[int]*flight{}
	for _, q := range p.admit {
		flightTo(flights, p.home).add(q, nil)
	}
	if p.usesClock {
		flightTo(flights, p.home).add(wire.Text(`SELECT cleave.exact_text(pg_catalog.now())`), func(result wire.Result) error {
			r.clock = result.Rows[0][0]
			return nil
		})
	}
	return r.fly(ctx, flights)
}

func (r *runner) fetchAll(ctx context.Context, p *plan) error {
	r.results, r.spent = make([][][]byte, len(p.fetches)), 0
	if r.Cut != nil {
		r.declared = false
		if err := r.Cut(ctx, func(ctx context.Context) error { return r.declare(ctx, p) }); err != nil {
			_ = r.fly(ctx, r.closings(p)) // if this fails so has the transaction, and its cursors go with it
			return err
		}
	}
	for step := range p.steps {
		flights := map[int]*flight{}
		for scan, f := range p.fetches {
			if f != nil && f.step == step {
				r.queueFetch(flightTo(flights, f.store), scan, f)
			}
		}
		if err := r.fly(ctx, flights); err != nil {
			return err
		}
		r.spent = 0
		for _, array := range slices.Concat(r.results...) {
			r.spent += len(array)
		}
		if r.spent > r.Limit {
			err := sqlstate.Errorf(sqlstate.TooLarge, "the statement spans stores and needs more than %d bytes of %s",
				r.Limit, names(r.Statement.Reads))
			err.Hint = hintNarrow
			return err
		}
	}
	return nil
}

// declare takes each fetch's snapshot, by opening its cursor.
func (r *runner) declare(ctx context.Context, p *plan) error {
	flights := r.closings(p)
	for _, f := range p.fetches {
		flightTo(flights, f.store).add(r.bind(f.query), nil)
	}
	err := r.fly(ctx, flights)
	r.declared = err == nil
	return err
}

// closings returns the flights that close the cursors of a cut that is of no use.
func (r *runner) closings(p *plan) map[int]*flight {
	flights := map[int]*flight{}
	for _, f := range p.fetches {
		if r.declared {
			flightTo(flights, f.store).add(wire.Text("CLOSE "+f.cursor), nil)
		}
	}
	return flights
}

func (r *runner) queueFetch(to *flight, scan int, f *fetch) {
	keep := func(result wire.Result) error {
		r.results[scan] = result.Rows[0]
		return nil
	}
	binary := []int16{binaryFormat}
	if f.cursor == "" {
		q := r.bind(f.query)
		q.ResultFormats = binary
		to.add(q, keep)
		return
	}
	for _, set := range f.setters {
		to.add(r.bind(set), nil)
	}
	to.add(wire.Query{SQL: "FETCH " + f.cursor, ResultFormats: binary, Once: true}, keep)
	to.add(wire.Text("CLOSE "+f.cursor), nil)
}

func (r *runner) enough(ctx context.Context, p *plan) (bool, error) {
	if p.enough == nil {
		return true, nil
	}
	results, err := r.Stores.Exec(ctx, p.home, r.bind(*p.enough))
	return err == nil && isTrue(results[0]), err
}

func isTrue(result wire.Result) bool { return string(result.Rows[0][0]) == "t" }

// bind gives a statement its parameters. Those that it does not use are NULL.
func (r *runner) bind(s statement) wire.Query {
	q := wire.Query{SQL: s.sql}
	add := func(format int16, value []byte) {
		if s.uses[len(q.Params)+1] {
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
	add(textFormat, r.clock)
	add(textFormat, strconv.AppendInt(nil, int64(r.factor), 10))
	add(textFormat, strconv.AppendInt(nil, int64(r.Limit-r.spent), 10))
	for _, slot := range s.slots {
		array := r.results[slot.scan][slot.result]
		add(binaryFormat, array)
		q.Once = q.Once || len(array) > planAfresh
	}
	return q
}

// flight is the queries for one store, each with what to do with its result.
type flight struct {
	queries []wire.Query
	takers  []func(wire.Result) error
}

func flightTo(flights map[int]*flight, store int) *flight {
	if flights[store] == nil {
		flights[store] = &flight{}
	}
	return flights[store]
}

func (f *flight) add(q wire.Query, take func(wire.Result) error) {
	f.queries, f.takers = append(f.queries, q), append(f.takers, take)
}

// fly sends the flights at once, and waits for them all.
func (r *runner) fly(ctx context.Context, flights map[int]*flight) error {
	var group errgroup.Group
	for store, f := range flights {
		group.Go(func() error {
			results, err := r.Stores.Exec(ctx, store, f.queries...)
			for i, take := range f.takers {
				if err == nil && take != nil {
					err = take(results[i])
				}
			}
			return err
		})
	}
	return group.Wait()
}
