package wire

import (
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// Handler takes the result of the query that it was queued with, so nobody need know what else is in the pipeline.
// It is called when that query completes, though a later one may yet fail, and must not use the connection.
// It is not called for a query that fails, or that the server skips after an earlier one's error.
type Handler interface {
	Take(Result)
}

// errorHandler is a Handler that is told if its own query is refused.
type errorHandler interface {
	refused(*pgconn.PgError)
}

// HandlerFunc is a function as a Handler.
type HandlerFunc func(Result)

// Take implements Handler.
func (f HandlerFunc) Take(r Result) { f(r) }

// Ignore is the Handler of a result that nobody wants.
var Ignore Handler = HandlerFunc(func(Result) {})

// Take implements Handler.
func (r *Result) Take(got Result) { *r = got }

// Completed says whether a Result that began empty has been taken. The query must not be an empty one, which has no tag.
func (r *Result) Completed() bool { return r.Tag != "" }

// Results is the Handler of a list of queries. It has the results of those that have completed.
type Results []Result

// Take implements Handler.
func (all *Results) Take(r Result) { *all = append(*all, r) }

// Tag is a Handler that keeps only the command tag.
type Tag string

// Take implements Handler.
func (t *Tag) Take(r Result) { *t = Tag(r.Tag) }

// To returns a copy of the query whose result Exec gives to h, and leaves out of those that it returns.
// So whoever passes a list of queries on can add some, unknown to the list's author.
func (q Query) To(h Handler) Query {
	q.handler = h
	return q
}

// Ignored returns copies of the queries whose results go to nobody.
func Ignored(queries ...Query) []Query {
	queries = slices.Clone(queries)
	for i := range queries {
		queries[i].handler = Ignore
	}
	return queries
}

// Distribute takes the results of the first of these queries, and returns those of the ones that have no handler.
func (all Results) Distribute(queries []Query) []Result {
	rest := all[:0]
	for i, r := range all {
		if h := queries[i].handler; h != nil {
			h.Take(r)
		} else {
			rest = append(rest, r)
		}
	}
	return rest
}

// Postponed keeps results from their functions until Deliver. That is for those which count only if the whole pipeline
// succeeds, or which are taken under a lock.
type Postponed struct{ calls []*postponed }

type postponed struct {
	take      func(Result)
	fail      func(*pgconn.PgError)
	result    Result
	completed bool
	refusal   *pgconn.PgError
}

func (p *postponed) Take(r Result)             { p.result, p.completed = r, true }
func (p *postponed) refused(e *pgconn.PgError) { p.refusal = e }

// Handler returns one that is due to call take, or fail if the server refuses that very query. Either may be nil.
func (p *Postponed) Handler(take func(Result), fail func(*pgconn.PgError)) Handler {
	call := &postponed{take: take, fail: fail}
	p.calls = append(p.calls, call)
	return call
}

// Empty says whether no Handler has been asked for since the last Deliver.
func (p *Postponed) Empty() bool { return len(p.calls) == 0 }

// Deliver makes the calls that are due, in order, and forgets the rest.
func (p *Postponed) Deliver() {
	calls := p.calls
	p.calls = nil
	for _, call := range calls {
		if call.completed && call.take != nil {
			call.take(call.result)
		} else if call.refusal != nil && call.fail != nil {
			call.fail(call.refusal)
		}
	}
}

// Batch is a pipeline that has no connection yet.
type Batch struct {
	Queries []Query
	takers  []func(Result) error
}

// Queue adds a query with what to do with its result, which may be nil.
func (b *Batch) Queue(q Query, take func(Result) error) {
	b.Queries, b.takers = append(b.Queries, q), append(b.takers, take)
}

// Finish takes the outcome of an Exec of the Queries. If they have all succeeded, it passes their results on until one is rejected.
func (b *Batch) Finish(results []Result, err error) error {
	for i, take := range b.takers {
		if err == nil && take != nil {
			err = take(results[i])
		}
	}
	return err
}
