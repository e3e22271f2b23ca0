package exec

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/shortcut"
	"cleave/internal/hot/shape"
	"cleave/internal/router/deferral"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
)

// CommitWrites commits the participants that wrote, atomically with those whose locks protect the writes.
func (x *Executor) CommitWrites() error {
	tx := &x.Tx
	if err := x.Tx.RequireNotEvicted(); err != nil && tx.State == state.Explicit { // any other may have committed by now
		return err
	}
	if err := tx.ShareSchemaVersion(); err != nil {
		return err
	}
	if err := tx.FindWriters(); err != nil {
		return err
	}
	if err := x.Deferral.ReadyDeferred(); err != nil {
		return err
	}
	if err := x.runLateWork(); err != nil {
		return err
	}
	if err := x.Deferral.BoardProbes(); err != nil {
		return err
	}
	if err := cmp.Or(x.awaitRenamed(), x.claimIdentified()); err != nil {
		return err
	}
	if err := x.Deferral.ReportLocks(); err != nil {
		return err
	}
	if err := x.GuardLocks(); err != nil {
		return err
	}
	if err := x.carryOrigin(); err != nil {
		return err
	}
	if err := tx.Interruption(); err != nil && (x.Deferral.Any() || slices.ContainsFunc(tx.Participants(), (*txn.Participant).Begun)) {
		return err // a later cancel can end only a wait for a lock
	}
	var buf [4]*txn.Participant
	voters, wrote, err := tx.Voters(buf[:0])
	if err == nil && (wrote || x.Deferral.Any()) {
		err = tx.KeepReads(voters)
	}
	if err != nil {
		return err
	}
	// What ReadyDeferred has left deferred fits a batch.
	switch path, _ := strategy.ChooseCommit(strategy.Commit{Voters: len(voters), Wrote: wrote, Deferred: x.Deferral.Any()}); path { //nolint:exhaustive // see above
	case strategy.Batch:
		if err = x.Deferral.CommitDeferred(voters); errors.Is(err, deferral.ErrAlone) {
			if err = x.Deferral.TurnHolder(shape.ErrHandedBack); err == nil {
				err = x.CommitWrites()
			}
		}
	case strategy.TwoPhase:
		err = x.commitAcross(slices.Clone(voters))
	default:
		return x.commitOneByOne(voters)
	}
	crossStoreSeconds.Observe(time.Since(tx.Started).Seconds())
	return err
}

func (x *Executor) commitAcross(voters []*txn.Participant) error {
	tx := &x.Tx
	for _, p := range voters {
		p.KeepsMark = x.Off.Has(shortcut.ShortSchemaMarks)
	}
	if x.MayEndReadOnly() {
		switch readOnly, hasID, err := tx.AskMode(voters); {
		case err != nil:
			return err
		case readOnly && !hasID:
			return x.commitOneByOne(voters)
		case readOnly && !slices.ContainsFunc(voters, (*txn.Participant).CannotPrepare):
			return tx.CommitReadOnly(voters)
		case readOnly && !slices.ContainsFunc(tx.Log, func(l state.Logged) bool { return l.Mode && !l.BeforeQueries }):
			if ordered := txn.LockersFirst(voters); ordered != nil {
				return x.commitOneByOne(ordered)
			}
		}
	}
	return tx.CommitAcross(voters, x.Deferral.UpdatedTables(), x.Deferral.LeaveQueue)
}

// awaitRenamed keeps a table's new name from hiding half of another commit.
func (x *Executor) awaitRenamed() error {
	if !x.Tx.MayHaveRenamed || len(x.Tx.View.Seeded) < 2 {
		return nil
	}
	changed, err := x.CatalogInTransaction()
	if err != nil {
		return err
	}
	return x.Tx.AwaitRenamed(changed)
}

func (x *Executor) commitOneByOne(voters []*txn.Participant) error {
	tx := &x.Tx
	for _, p := range voters {
		if err := tx.CommitOne(p); err != nil {
			return err
		}
	}
	if len(tx.Participants()) > 0 {
		singleStoreSeconds.Observe(time.Since(tx.Started).Seconds())
	}
	return nil
}

var (
	transactionSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "cleave_router_transaction_seconds", Help: "Time from a transaction's first statement to its commit.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 2, 18),
	}, []string{"kind"})
	singleStoreSeconds = transactionSeconds.WithLabelValues("single_store")
	crossStoreSeconds  = transactionSeconds.WithLabelValues("cross_store")
)
