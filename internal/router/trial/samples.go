// Package trial times the reads that a flip would divide, before that flip: as they run now, and against the group's follower.
//
// It needs their values, which no record may hold. So each router keeps some in its memory, runs them itself as their own
// users, and tells only the times.
package trial

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"cleave/internal/pg/auth"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/store/pool"
)

const (
	mostSamples   = 1000
	largestSample = 64 << 10 // bytes
)

// Sample is one real execution of a read.
type Sample struct {
	Application string
	Path        []string
	Query       wire.Query
	Login       auth.Login
	Role        string
	Settings    *pool.Settings
}

// Samples has the latest of each shape.
type Samples struct{ byShape *lru.Cache[string, Sample] }

// NewSamples returns none.
func NewSamples() Samples {
	byShape, _ := lru.New[string, Sample](mostSamples)
	return Samples{byShape}
}

// Add copies a sample, if it is safe to run again.
func (all Samples) Add(plan *analyze.Plan, s Sample) {
	size := len(s.Query.SQL)
	for _, value := range s.Query.Params {
		size += len(value)
	}
	if onlyReads(plan) && size <= largestSample {
		q := s.Query.Clone()
		s.Path, s.Query = plan.Path, wire.Query{SQL: q.SQL, Params: q.Params, ParamOIDs: slices.Clone(q.ParamOIDs), ParamFormats: q.ParamFormats}
		all.byShape.Add(plan.Shape, s)
	}
}

// onlyReads leaves out every volatile function, since no rollback undoes what some do, such as reading a slot.
func onlyReads(p *analyze.Plan) bool {
	return p.Kind == analyze.Select && len(p.Reads) > 1 && len(p.Writes)+len(p.Locks)+len(p.Sequences) == 0 &&
		!p.State.Volatile && !p.MayWrite && !p.Opaque && !p.Advisory && !p.Notifies && !p.SessionState && !p.SystemCatalog && !p.Temp && !p.Unknown
}
