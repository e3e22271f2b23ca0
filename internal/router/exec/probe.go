package exec

import (
	"cmp"

	"cleave/internal/cross/join"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
)

// runProbed tries a read of one row without its barrier. If the store cannot vouch for the row, the client gets nothing
// of it, and done is false.
func (x *Executor) runProbed(p *txn.Participant, r *state.Request) (tag string, done bool, err error) {
	r.Probe, err = join.ProbeFor(x.Tx.Context(), x.aboutOneTable(p, r))
	if r.Probe == nil {
		return "", err != nil, err
	}
	start := x.Out.Mark()
	x.Out.Stands = func() bool { return false }
	tag, err = x.runPlainly(p, r, x.chooseAt(p, r, strategy.Listed)) // which is the last of the tries
	x.Out.Stands, r.Probe = nil, nil
	if done = err != nil || r.ProbeHolds; !done {
		x.Out.Retract(start)
	}
	return tag, done, err
}

func (x *Executor) aboutOneTable(p *txn.Participant, r *state.Request) join.Request {
	a := &across{x: x, participants: map[int]*txn.Participant{p.Store.Index: p}, owners: map[int]int{r.Reads[0].Group: p.Store.Index}}
	return a.request(cmp.Or(x.Tx.Analyzer, x.Tx.View.Analyzer), r)
}
