package router

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
)

// commitWrites commits the participants that wrote, atomically with those whose locks protect the writes.
func (x *executor) commitWrites() error {
	tx := &x.tx
	if err := x.tx.RequireNotEvicted(); err != nil && tx.state == explicit { // any other may have committed by now
		return err
	}
	if err := tx.ShareSchemaVersion(); err != nil {
		return err
	}
	if err := tx.FindWriters(); err != nil {
		return err
	}
	if err := x.deferral.readyDeferred(); err != nil {
		return err
	}
	if err := x.runLateWork(); err != nil {
		return err
	}
	if err := x.awaitRenamed(); err != nil {
		return err
	}
	if err := x.deferral.reportLocks(); err != nil {
		return err
	}
	if err := x.guardLocks(); err != nil {
		return err
	}
	if err := tx.Interruption(); err != nil && (x.deferral.any() || slices.ContainsFunc(tx.Participants(), (*txn.Participant).Begun)) {
		return err // a later cancel can end only a wait for a lock
	}
	var buf [4]*txn.Participant
	voters, wrote, err := tx.Voters(buf[:0])
	if err != nil {
		return err
	}
	// What readyDeferred has left deferred fits a batch.
	switch path, _ := strategy.ChooseCommit(strategy.Commit{Voters: len(voters), Wrote: wrote, Deferred: x.deferral.any()}); path { //nolint:exhaustive // see above
	case strategy.Batch:
		if err = x.deferral.commitDeferred(voters); errors.Is(err, errAlone) {
			if err = x.deferral.turnHolder("its batch has handed it back"); err == nil {
				err = x.commitWrites()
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

func (x *executor) commitAcross(voters []*txn.Participant) error {
	tx := &x.tx
	if x.mayEndReadOnly() {
		switch readOnly, hasID, err := tx.AskMode(voters); {
		case err != nil:
			return err
		case readOnly && !hasID:
			return x.commitOneByOne(voters)
		case readOnly && !slices.ContainsFunc(voters, (*txn.Participant).CannotPrepare):
			return tx.CommitReadOnly(voters)
		}
	}
	return tx.CommitAcross(voters, x.deferral.updatedTables(), x.deferral.leaveQueue)
}

// awaitRenamed keeps a table's new name from hiding half of another commit.
func (x *executor) awaitRenamed() error {
	if !x.tx.MayHaveRenamed || len(x.tx.View.Seeded) < 2 {
		return nil
	}
	changed, err := x.catalogInTransaction()
	if err != nil {
		return err
	}
	return x.tx.AwaitRenamed(changed)
}

func (x *executor) commitOneByOne(voters []*txn.Participant) error {
	tx := &x.tx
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
