package router

import (
	"cmp"

	"cleave/internal/cross/join"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
)

// runProbed tries a read of one row without its barrier. If the store cannot vouch for the row, the client gets nothing
// of it, and done is false.
func (x *executor) runProbed(p *txn.Participant, r *request) (tag string, done bool, err error) {
	a := &across{x: x, participants: map[int]*txn.Participant{p.Store.Index: p}, owners: map[int]int{r.Reads[0].Group: p.Store.Index}}
	r.probe, err = join.ProbeFor(x.tx.Context(), a.request(cmp.Or(x.tx.analyzer, x.tx.View.Analyzer), r))
	if r.probe == nil {
		return "", err != nil, err
	}
	start := x.out.Mark()
	x.out.Stands = func() bool { return false }
	tag, err = x.runPlainly(p, r, x.chooseAt(p, r, strategy.Optimistic))
	x.out.Stands, r.probe = nil, nil
	if done = err != nil || r.probeHolds; !done {
		x.out.Retract(start)
	}
	return tag, done, err
}
