package router

import (
	"cmp"

	"cleave/internal/commit/xact"
	"cleave/internal/cross/join"
	"cleave/internal/sql/analyze"
)

// runProbed tries a read of one row without its barrier. If the store cannot vouch for the row, the client gets nothing
// of it, and done is false.
func (s *session) runProbed(p *participant, r *request) (tag string, done bool, err error) {
	if !s.mayProbe(p, r) {
		return "", false, nil
	}
	a := &across{s: s, participants: map[int]*participant{p.store.Index: p}, owners: map[int]int{r.Reads[0].Group: p.store.Index}}
	r.probe, err = join.ProbeFor(s.ctx, a.request(cmp.Or(s.tx.analyzer, s.view.Analyzer), r))
	if r.probe == nil {
		return "", err != nil, err
	}
	sent := len(s.out)
	s.relay.stands = func() bool { return false }
	tag, err = s.runWithoutBarrier(p, r)
	s.relay.stands, r.probe = nil, nil
	if done = err != nil || r.probeHolds; !done {
		s.out = s.out[:sent]
	}
	return tag, done, err
}

func (s *session) mayProbe(p *participant, r *request) bool {
	return r.Kind == analyze.Select && len(r.Reads) == 1 && !r.MayWrite && !r.Opaque && len(r.Locks) == 0 &&
		!s.tx.keepsSnapshot() && !s.env.noBarrier &&
		r.portal.Name == "" && r.portal.MaxRows == 0 && xact.Crossed(p.store.Last().State, r.Reads[0].Qualified)
}
