package txn

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
)

// Two kinds of statement run outside a transaction block of the router's: a plain read, to save a round trip, and one
// that PostgreSQL takes in no block. Any other is committed by a step of its own (commit.go).

const (
	// HasWritten is true in a transaction that has an id.
	HasWritten = `pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL`
	endReadSQL = `SELECT CASE WHEN ` + HasWritten + ` THEN cleave.refuse_write() ELSE cleave.note_overtaken($1) END WHERE ` + HasWritten + ` OR ` + schemaIsLater
)

// OpenAlone is Open for a pipeline that is a transaction by itself.
func (tx *Tx) OpenAlone(p *Participant) error {
	if err := tx.Connect(p); err != nil {
		return err
	}
	return tx.queueEpochs(p)
}

// CloseRead ends the pipeline of a read that is a whole transaction. If it has written after all, it fails with
// sqlstate.Wrote, and nothing is applied. It includes QueueSchemaCheck.
func (p *Participant) CloseRead(planned int64) {
	p.conn.QueueSilent(withVersion(endReadSQL, planned))
	p.conn.QueueSync()
}

// SelfCommitting runs a statement whose commits are its own, such as a procedure's or those of VACUUM. They wait for the
// standbys whatever the session has set, and fail if they would leave a key unchecked.
//
// A procedure's reads cannot be confirmed before its commits, so it keeps its groups from flipping until it ends.
func (tx *Tx) SelfCommitting(p *Participant, procedure bool, run func() error) error {
	if err := tx.AwaitBarrierToCommit(p); err != nil {
		return err
	}
	if err := tx.OpenAlone(p); err != nil {
		return err
	}
	conn := p.conn
	shown, err := conn.Exec(context.Background(), wire.Query{SQL: commitSettingsSQL}, wire.Query{SQL: `SET cleave.catalog = ` + noCatalog})
	var before, after []wire.Query
	if procedure {
		before, after = tx.stayQueries(p)
	}
	if len(p.Wrote) > 0 {
		before, after = append(before, xact.BeginUngated(p.Wrote)), append(after, xact.EndUngated(p.Wrote))
	}
	if err == nil && !p.Store.External {
		up, down := tx.turnLogUp(shown[0].Rows[0][1:])
		before, after = append(up, before...), append(after, down...) // first, since the gate turns it up for a moment too
	}
	if p.stamp, conn.Stamp = 0, 0; err == nil && before != nil {
		_, err = conn.Exec(context.Background(), before...)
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
	if weak {
		after = append(after, wire.Query{SQL: `SET synchronous_commit = ` + own})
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

const commitSettingsSQL = `SELECT pg_catalog.current_setting('synchronous_commit'),
	pg_catalog.current_setting('log_min_messages'), pg_catalog.current_setting('log_error_verbosity')`

// turnLogUp does for a statement's own commits what cleave.heed_warnings does for one transaction.
func (tx *Tx) turnLogUp(own [][]byte) (up, down []wire.Query) {
	turn := func(name, from, to string) {
		const sql = `SELECT cleave.turn_log($1, $2, $3, $4)`
		up, down = append(up, wire.Text(sql, tx.cluster.token(), name, from, to)), append(down, wire.Text(sql, tx.cluster.token(), name, to, from))
	}
	if level := string(own[0]); slices.Contains([]string{"error", "log", "fatal", "panic"}, level) {
		turn("log_min_messages", level, "warning")
	}
	if string(own[1]) == "terse" {
		turn("log_error_verbosity", "terse", "default")
	}
	return up, down
}

// stayQueries enter the transaction's groups in a store, for longer than one transaction there, and leave them again.
// Its tables may join other groups meanwhile, and its dynamic SQL may reach any: see cleave.lockers and cleave.seal.
func (tx *Tx) stayQueries(p *Participant) (enter, leave []wire.Query) {
	enter, leave = []wire.Query{{SQL: `SET cleave.procedure = on`}}, []wire.Query{{SQL: `RESET cleave.procedure`}}
	hold := func(table uint32) {
		key := strconv.Itoa(int(int32(table))) //nolint:gosec // the key has the OID's bits
		enter = append(enter, wire.Text(`SELECT pg_catalog.pg_advisory_lock_shared(1668050486, $1)`, key))
		leave = append(leave, wire.Text(`SELECT pg_catalog.pg_advisory_unlock_shared(1668050486, $1)`, key))
	}
	hold(0)
	p.version = tx.View.Version(p.Store)
	enter = append(enter, tx.StayQuery(p))
	for _, e := range tx.entered {
		if e.table != 0 && e.store == p.Store && p.Store.Index == 0 { // the OID is that store's
			hold(e.table)
		}
		if group := strconv.Itoa(e.group); e.first && e.group != 0 && e.store == p.Store {
			enter = append(enter, wire.Text(`SELECT pg_catalog.pg_advisory_lock_shared(1668050481, $1) FROM cleave.enter($1)`, group))
			leave = append(leave, wire.Text(`SELECT pg_catalog.pg_advisory_unlock_shared(1668050481, $1)`, group))
		}
	}
	return enter, leave
}
