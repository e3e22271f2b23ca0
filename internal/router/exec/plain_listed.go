package exec

import (
	"cmp"
	"slices"
	"time"

	"cleave/internal/base/shortcut"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// A table stays crossed for minutes after its last cross-store commit. While none is under way, a listing that is empty is a whole barrier,
// and the reads that share a pipeline share that too, where each would need its own probe.

// quietAfter is how long a shape is left to the general program once it has met a commit.
const quietAfter = 100 * time.Millisecond

func (p *Plain) mayList(off shortcut.Set) bool {
	met := p.metCommit.Load()
	return !off.Has(shortcut.ListedReads) && (met == nil || time.Since(*met) > quietAfter)
}

// readIfQuiet asks no decider, which may be down. If a participant has written the table, it has the read run again.
func (x *Executor) readIfQuiet(shape *Plain, p *txn.Participant, r *state.Request) (tag string, err error) {
	listing, stands := &state.Listing{}, true
	err = x.Out.Provided(holdBack, func() (bool, error) {
		r.Listing = listing
		tag, err = x.runPoint(p, r)
		if r.Listing = nil; !listing.Answered() {
			stands = err != nil
		} else if err == nil || txn.MayComeOfRows(sqlstate.Of(err)) {
			before, _ := listing.Parse()
			stands = !slices.ContainsFunc(before.Prepared, func(participant xact.GID) bool {
				return participant.Wrote&xact.MaskOf(txn.CrossedReads(p.Store.Last().State, r.Plan)) != 0
			})
		}
		return stands, err
	})
	if stands {
		return tag, err
	}
	shape.metCommit.Store(new(time.Now()))
	return "", cmp.Or(x.confirmHarmless(p, r), error(&AgainError{Cause: errMissedCommit}))
}
