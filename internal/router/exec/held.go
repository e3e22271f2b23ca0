package exec

import (
	"cleave/internal/base/timing"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
)

// All who want a hot row wait for each of its holder's barriers. Three kinds of statement do without one:
//
//   - An update of rows that the transaction has locked or inserted. Nobody else can be committing those.
//   - A query that locks rows by their key. It waits for any participant that has changed one, so if it finds them all it has missed nothing.
//   - A query of the transaction's own new rows. See deferral/own_rows.go.

// runHeld is false, and the client has had nothing, if the statement must pass its barrier after all.
func (x *Executor) runHeld(p *txn.Participant, r *state.Request) (tag string, done bool, err error) {
	switch keys, locked := x.Deferral.KeyedRows(r); {
	case locked && !txn.KeysReadCrossed(p.Store.Last().State, r.Plan):
		tag, err = x.runPlainly(p, r, strategy.Inside)
		return tag, true, err
	case keys > 0 && !r.MayWrite && x.mayWaitForDecided():
		return x.lockAhead(p, r, keys)
	case strategy.LeavesNothing(r.Plan) && p.Writer && !x.pointMemoOf(r.Statement).byKey: // which has a probe of its own
		return x.readOwnRows(p, r)
	}
	return "", false, nil
}

// mayWaitForDecided is false if a lock_timeout could run out behind a transaction that has committed.
func (x *Executor) mayWaitForDecided() bool {
	limit := x.Env.Timeouts.Lock
	return limit == 0 || limit >= 2*timing.DoubtAfter
}

// helpIfStuck begins a barrier once a statement has waited a while. Its row may be held by a participant that only a barrier will finish soon.
func (x *Executor) helpIfStuck(p *txn.Participant, table string) (stop func()) {
	return x.Tx.BarrierBeside(xact.Table{Store: p.Store, Name: table}, stuckAhead)
}

// lockAhead takes a listing along, which tells whether an error may have come of a row's old version.
func (x *Executor) lockAhead(p *txn.Participant, r *state.Request, keys int) (tag string, done bool, err error) {
	table, listing := r.Locks[0].Root.Qualified, &state.Listing{}
	defer x.helpIfStuck(p, table)()
	r.Listing = listing
	tag, done, err = x.lockAllKeys(p, r, keys)
	if r.Listing = nil; err == nil || !listing.Answered() || !mayComeOfVersion(err) {
		return tag, done, err
	}
	before, _ := listing.Parse()
	if missed, unknown := x.Tx.Missed(p, before, []string{table}); missed || unknown != nil {
		err = errMissedCommit
	}
	return "", true, err
}

func mayComeOfVersion(err error) bool {
	code := sqlstate.Of(err)
	return txn.MayComeOfRows(code) && code != sqlstate.LockNotAvailable && !txn.IsLost(err)
}

func (x *Executor) readOwnRows(p *txn.Participant, r *state.Request) (tag string, done bool, err error) {
	own := x.Deferral.OwnRowsOf(p, r)
	switch {
	case own == nil:
		return "", false, nil
	case own.Probe == nil:
		tag, err = x.runPlainly(p, r, strategy.Inside)
		return tag, true, err
	}
	tag, done, err = x.runBehindProbe(p, r, own.Probe)
	if done && own.Strangers && mayComeOfVersion(err) {
		return "", true, errMissedCommit
	}
	if done {
		x.Deferral.ConfirmAtCommit(own)
	}
	return tag, done, err
}
