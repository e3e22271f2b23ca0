package txn

import (
	"cmp"
	"context"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
)

// Two kinds of statement run outside a transaction block of the router's: a plain read, to save a round trip, and one
// that PostgreSQL takes in no block. Any other is committed by a step of its own (commit.go).

var requireNoWrite = wire.Query{SQL: `SELECT cleave.refuse_write() WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL`}

// OpenAlone is Open for a pipeline that is a transaction by itself.
func (tx *Tx) OpenAlone(p *Participant) error {
	if err := tx.Connect(p); err != nil {
		return err
	}
	return tx.queueEpochs(p)
}

// CloseRead ends the pipeline of a read that is a whole transaction. If it has written after all, it fails with
// sqlstate.Wrote, and nothing is applied.
func (p *Participant) CloseRead() {
	p.conn.QueueSilent(&requireNoWrite)
	p.conn.QueueSync()
}

// SelfCommitting runs a statement whose commits are its own, such as a procedure's or those of VACUUM. They wait for the
// standbys whatever the session has set, and fail if they would leave a key unchecked.
func (tx *Tx) SelfCommitting(p *Participant, run func() error) error {
	if err := tx.AwaitBarrierToCommit(p); err != nil {
		return err
	}
	if err := tx.OpenAlone(p); err != nil {
		return err
	}
	conn := p.conn
	shown, err := conn.Exec(context.Background(), wire.Query{SQL: `SHOW synchronous_commit`}, wire.Query{SQL: `SET cleave.catalog = ` + noCatalog})
	if p.stamp, conn.Stamp = 0, 0; err == nil && len(p.Wrote) > 0 {
		_, err = conn.Exec(context.Background(), xact.BeginUngated(p.Wrote))
	}
	if err != nil {
		conn.Close() // with any lock that it has taken
		return err
	}
	own := string(shown[0].Rows[0][0])
	weak := own != "on" && own != "remote_apply"
	if weak {
		if _, err := conn.Exec(context.Background(), wire.Query{SQL: `SET synchronous_commit = on`}); err != nil {
			conn.Close()
			return err
		}
	}
	tx.cancelOnlyIf(awaitsNoStandby)
	err = run()
	if tx.cancelOnlyIf(""); IsLost(err) {
		tx.Outcome = max(tx.Outcome, Unknown)
		return OutcomeUnknown(p.Store, err)
	}
	var after []wire.Query
	if weak {
		after = append(after, wire.Query{SQL: `SET synchronous_commit = ` + own})
	}
	if len(p.Wrote) > 0 {
		after = append(after, xact.EndUngated(p.Wrote))
	}
	if _, err := conn.Exec(context.Background(), after...); err != nil {
		conn.Close()
	}
	// A cancel may have cut a wait for the standbys short.
	if err = cmp.Or(tx.AwaitStandbys(p), err); sqlstate.Of(err) == sqlstate.OutcomeUnknown {
		tx.Outcome = max(tx.Outcome, Unknown)
	}
	return err
}
