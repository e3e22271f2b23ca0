package exec

import (
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// runPipelinedReads sends the client the answers of r and of its followers, tags included.
func (x *Executor) runPipelinedReads(p *txn.Participant, r *state.Request, c state.Followers) (_ string, err error) {
	if err := x.Tx.AwaitBarrier(p, r.Plan); err != nil {
		return "", err
	}
	x.Tx.NoteRead(p.Store)
	x.relay.followers, r.Portal.Tagged, r.Tag = c, true, ""
	if tx := &x.Tx; c.EndsWithSync() && tx.State == state.Implicit && !p.Begun() && len(tx.Participants()) == 1 && len(tx.Log) == 0 {
		_, err = x.runAlone(p, r)
	} else {
		_, err = x.RunInside(p, r)
	}
	x.relay.followers, r.Portal.Tagged = nil, false
	r.Followers = c
	if err != nil {
		return "", c.Failed(r.Tag != "", err)
	}
	return state.SentTag, nil
}
