package txn

import (
	"context"
	"slices"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/wire"
)

// A transaction that is READ ONLY cannot store a decision. Its plans may have shown writes that never ran, or it may have
// written before it took that mode.

var modeQuery = wire.Query{SQL: `SELECT pg_catalog.current_setting('transaction_read_only'), pg_catalog.pg_current_xact_id_if_assigned()`}

// AskMode says whether any of the participants is READ ONLY, and whether any has an id, without which it has written nothing.
func (tx *Tx) AskMode(participants []*Participant) (readOnly, hasID bool, _ error) {
	for _, p := range participants {
		results, err := tx.Exec(p, modeQuery)
		if err != nil {
			return false, false, err
		}
		row := results[0].Rows[0]
		readOnly, hasID = readOnly || string(row[0]) == "on", hasID || row[1] != nil
	}
	return readOnly, hasID, nil
}

// CommitReadOnly prepares all the voters, and stores the decision in a transaction of its own.
func (tx *Tx) CommitReadOnly(voters []*Participant) error {
	decider := chooseDecider(voters, nil).Store
	return tx.CommitThrough(slices.Clone(voters), decider, func(ctx context.Context, id xact.ID) error {
		return tx.cluster.committer.DecideAlone(ctx, decider, id)
	})
}

// LockersFirst orders the voters of a transaction that has been READ ONLY throughout, or returns nil unless all but one only hold locks.
// That one has notified or filled temporary tables, for which it is enough that those locks have lasted until their own commits.
func LockersFirst(voters []*Participant) []*Participant {
	onlyLocks := func(p *Participant) bool { return !p.Writer && !p.CannotPrepare() }
	others := slices.DeleteFunc(slices.Clone(voters), onlyLocks)
	if len(others) != 1 {
		return nil
	}
	return append(slices.DeleteFunc(slices.Clone(voters), func(p *Participant) bool { return !onlyLocks(p) }), others[0])
}
