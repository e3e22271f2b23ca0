package join

import (
	"context"
	"slices"

	"cleave/internal/pg/wire"
)

// Small reads of one shape can run in the same transactions, if those hold the snapshots of a cut that all have waited for.
// Their fetches then share one pipeline for each store and step.

// Companion is a statement that runs in another's transactions, with that one's role and settings.
type Companion struct {
	Key string // is equal for those that have the same plan

	query wire.Query
	lists []int
}

// AsCompanion returns a statement as one. It keeps no part of the request.
func AsCompanion(r Request) Companion {
	r.Query = r.Query.Clone()
	r.Query.SQL = r.Statement.SQL
	r.generalize()
	return Companion{Key: r.key(), query: r.Query, lists: r.lists}
}

// takesCompanions says whether a run is small, has no effect, and leaves nothing in its transactions.
func (p *plan) takesCompanions() bool {
	var size int64
	for _, n := range *p.sizes.Load() {
		size += n
	}
	return p.harmless && size <= planAfresh && p.rows <= selective && p.steady == nil && p.setters == nil &&
		!slices.ContainsFunc(p.fetches, func(f *fetch) bool { return f != nil && f.cursor != "" })
}

// RewriteCompanions is Rewrite for the companions of a request that has just run. One whose query has no text must run by itself, and
// all must if there are no queries.
func RewriteCompanions(ctx context.Context, r Request, companions []Companion) (finals []wire.Query, _ error) {
	p, known := plansOf(r.Statement.Plan).Get(companions[0].Key)
	if !known || p.home != r.Home || !p.takesCompanions() {
		return nil, nil
	}
	first, runners, err := p.runnersFor(ctx, r, companions) // one is nil once it has dropped out
	if err != nil {
		return nil, err
	}
	for step := range p.steps {
		pipelines := map[int]*wire.Batch{}
		for _, each := range runners {
			if each != nil {
				each.queueStep(pipelines, p, step)
			}
		}
		if err := first.send(ctx, pipelines); err != nil {
			return nil, err
		}
		for i, each := range runners {
			if each == nil {
				continue
			}
			if fits, _ := each.account(p, step); !fits || each.surprised(p, step) != nil {
				runners[i] = nil
			}
		}
	}
	finals = make([]wire.Query, len(runners))
	pipelines := map[int]*wire.Batch{}
	for i, each := range runners {
		if each == nil {
			continue
		}
		if finals[i] = each.final(p); p.enough != nil {
			pipelineTo(pipelines, p.home).Queue(each.bind(*p.enough, nil), func(result wire.Result) error {
				if !isTrue(result) {
					finals[i] = wire.Query{}
				}
				return nil
			})
		}
	}
	return finals, first.send(ctx, pipelines)
}

// runnersFor begins a run, and returns the runner that sends its pipelines, and one for each companion.
func (p *plan) runnersFor(ctx context.Context, r Request, companions []Companion) (*runner, []*runner, error) {
	first := &runner{Request: &r}
	if err := first.begin(ctx, p); err != nil {
		return nil, nil, err
	}
	runners := make([]*runner, len(companions))
	for i, c := range companions {
		own := r
		own.Query, own.lists = c.query, c.lists
		own.labelLists(p.listTypes)
		runners[i] = &runner{Request: &own, clock: first.clock, factor: p.factor, sizes: make([]int64, len(p.fetches))}
		runners[i].fetched = slices.Repeat([]fetching{{allowance: smallFetch}}, len(p.fetches))
	}
	return first, runners, nil
}
