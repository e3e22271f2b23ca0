package router

import (
	"cleave/internal/router/txn"
)

// runConvoy sends the client the answers of r and of its followers, tags included.
func (x *executor) runConvoy(p *txn.Participant, r *request, c followers) (_ string, err error) {
	if err := x.tx.AwaitBarrier(p, r.Plan); err != nil {
		return "", err
	}
	x.relay.convoy, r.portal.Tagged = c, true
	if tx := &x.tx; c.endsWithSync() && tx.state == implicit && !p.Begun() && len(tx.Participants()) == 1 && len(tx.log) == 0 {
		_, err = x.runAlone(p, r)
	} else {
		_, err = x.runInside(p, r)
	}
	x.relay.convoy, r.portal.Tagged = nil, false
	r.convoy = c
	if err != nil {
		return "", c.failed(err)
	}
	return sentTag, nil
}
