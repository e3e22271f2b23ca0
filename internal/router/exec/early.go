package exec

import (
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// takeEarly gives a read the answer that it has had already, unless it would have needed a barrier, or more has happened since.
func (x *Executor) takeEarly(p *txn.Participant, r *state.Request) (tag string, done bool, _ error) {
	early := r.Early
	r.Early = nil
	g, err := p.Store.AwaitBriefly(x.Tx.Context()) // only a lease vouches for the absence of a mark
	switch {
	case err != nil:
		return "", true, err
	case early.At == p && early.Plan == r.Plan && early.Queued == p.Conn().Queued && g.Primary == p.Conn().Primary && len(txn.CrossedReads(g.State, r.Plan)) == 0 &&
		(!early.Spoilt || early.Err != nil):
	case early.Err != nil:
		return "", true, errMissedCommit
	case early.Outplanned: // so a second run might repeat what new code has done
		return "", true, abandon(early.At, ErrOutplanned)
	default:
		return "", false, nil
	}
	x.NoteUse(p, r)
	r.RanAt, x.Tx.Last, x.Attempt.Outplanned = p, p, early.Outplanned
	x.Out.Append(early.Messages...)
	return early.Tag, true, early.Err
}
