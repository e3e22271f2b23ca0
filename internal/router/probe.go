package router

import (
	"cmp"

	"cleave/internal/commit/xact"
	"cleave/internal/cross/join"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// runProbed tries a read of one row without its barrier. If the store cannot vouch for the row, the client gets nothing
// of it, and done is false.
func (x *executor) runProbed(p *txn.Participant, r *request) (tag string, done bool, err error) {
	if !x.mayProbe(p, r) {
		return "", false, nil
	}
	a := &across{x: x, participants: map[int]*txn.Participant{p.Store.Index: p}, owners: map[int]int{r.Reads[0].Group: p.Store.Index}}
	r.probe, err = join.ProbeFor(x.tx.Context(), a.request(cmp.Or(x.tx.analyzer, x.tx.View.Analyzer), r))
	if r.probe == nil {
		return "", err != nil, err
	}
	start := x.out.Mark()
	x.out.Stands = func() bool { return false }
	tag, err = x.runWithoutBarrier(p, r)
	x.out.Stands, r.probe = nil, nil
	if done = err != nil || r.probeHolds; !done {
		x.out.Retract(start)
	}
	return tag, done, err
}

func (x *executor) mayProbe(p *txn.Participant, r *request) bool {
	return r.Kind == analyze.Select && len(r.Reads) == 1 && !r.MayWrite && !r.Opaque && len(r.Locks) == 0 &&
		!x.tx.KeepsSnapshot() && !x.env.noBarrier &&
		r.portal.Name == "" && r.portal.MaxRows == 0 && xact.Crossed(p.Store.Last().State, r.Reads[0].Qualified)
}
