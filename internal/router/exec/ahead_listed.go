package exec

import (
	"cleave/internal/base/shortcut"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// An update that runs ahead still needs its barrier before it commits. Any listing will do that is taken after its statement has arrived,
// so that goes in its own flight. If no commit is under way in the store, the barrier then costs no round trip.

// restAfterMiss is how many runs of a lone update wait for their barrier, after one has had to run twice.
const restAfterMiss = 16

// listingAhead returns nil if there is to be none. Lasts says that the barrier is likely to count until the commit.
func (x *Executor) listingAhead(p *txn.Participant, r *state.Request, lasts bool) *state.Listing {
	if !lasts || r.Kind != analyze.Update || x.Off.Has(shortcut.ListedUpdates) || !x.Tx.ListsAlong(p) {
		return nil
	}
	return &state.Listing{}
}

func (x *Executor) endAhead(p *txn.Participant, r *state.Request, missed bool) {
	if l := r.Listing; l != nil && l.Answered() && !missed && p.Conn() != nil {
		before, _ := l.Parse()
		x.Tx.ContinueBarrier(p, before)
	}
	if r.Listing = nil; missed && r.Alone {
		x.recordOf(r.Statement).rest.Store(restAfterMiss)
	}
}
