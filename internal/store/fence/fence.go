// Package fence takes the steps by which a store gains and loses a group. Each is one compare-and-set in that store,
// written in internal/store/schema, so any process may try any step at any time.
package fence

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

var (
	// ErrLost reports a step that found the group in another state than it expected. It changed nothing.
	ErrLost = errors.New("another process changed the group's state first")
	// ErrWriters reports that the group's writers did not end in time. The fence is not up.
	ErrWriters = errors.New("a transaction that wrote to the group is still open")
	// ErrDeclined reports a target that will never open for this hand-over.
	ErrDeclined = errors.New("the copy has changed since it was verified")
	// ErrUnknown reports a group that the store has no record of.
	ErrUnknown = errors.New("the store has no record of the group")
)

// DB is a system user's pool, connection or transaction.
type DB interface {
	store.Execer
	Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
	Begin(ctx context.Context) (pgx.Tx, error)
}

// Record is one store's record of one group.
type Record struct {
	store.Authority
	Sequences json.RawMessage // set by a hand-over
	version   string          // of its row
}

// Read returns the store's record of a group.
func Read(ctx context.Context, db DB, group int) (Record, error) {
	return scanRecord(db.QueryRow(ctx, `SELECT group_id, epoch, state, peer, sequences, xmin::text FROM cleave.authority WHERE group_id = $1`, group))
}

func scanRecord(row pgx.Row) (r Record, err error) {
	err = row.Scan(&r.Group, &r.Epoch, &r.State, &r.Peer, &r.Sequences, &r.version)
	if errors.Is(err, pgx.ErrNoRows) {
		err = ErrUnknown
	}
	return r, err
}

// Enrol starts the store's record of a group, unless it has one.
func Enrol(ctx context.Context, db DB, group int, owned bool) error {
	_, err := db.Exec(ctx, `SELECT cleave.enrol($1, $2)`, group, owned)
	return err
}

// Pair names the other store of a move, or with an empty name ends the pairing. The record must not have been written since Read.
func Pair(ctx context.Context, db DB, was Record, peer string) error {
	tag, err := db.Exec(ctx, `UPDATE cleave.authority SET peer = $3 WHERE group_id = $1 AND xmin::text = $2 RETURNING cleave.touch()`,
		was.Group, was.version, peer)
	if err == nil && tag.RowsAffected() == 0 {
		err = ErrLost
	}
	return err
}

// The steps of a stall.
const (
	holdSQL     = `SELECT cleave.hold($1, $2, $3)`
	raiseSQL    = `SELECT cleave.fence($1, $2, $3)`
	handOverSQL = `SELECT cleave.hand_over($1, $2)`
	takeOverSQL = `SELECT cleave.take_over($1, $2, $3)`
)

// Ready returns a connection that has prepared and rehearsed those.
func Ready(ctx context.Context, db *pgxpool.Pool, group int) (*pgxpool.Conn, error) {
	conn, err := db.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	for _, sql := range []string{holdSQL, raiseSQL, handOverSQL, takeOverSQL} {
		if _, err = conn.Conn().Prepare(ctx, sql, sql); err != nil {
			break
		}
	}
	if err == nil {
		_, err = conn.Exec(ctx, `SELECT cleave.rehearse_steps()`)
	}
	if err = cmp.Or(err, Rehearse(ctx, conn, group)); err != nil {
		conn.Release()
		return nil, err
	}
	return conn, nil
}

// Foretell says that a flip is about to be tried. The first time, it gives the routers a while to get ready.
func Foretell(ctx context.Context, source *pgxpool.Pool, group int) error {
	var replans, news bool
	err := Gently(ctx, source, "get ready for the flip", func(tx pgx.Tx) error {
		if err := tx.QueryRow(ctx, `SELECT NOT fenced, NOT EXISTS (SELECT FROM cleave.imminent JOIN cleave.authority USING (group_id, epoch) WHERE group_id = $1)
			FROM cleave.nextval_body`, group).Scan(&replans, &news); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, `SELECT cleave.foretell($1)`, group)
		return err
	})
	if err != nil {
		return err
	}
	if replans && news {
		Rest(ctx, source)
	}
	if _, err = source.Exec(ctx, `SELECT cleave.touch()`); err == nil && news {
		Rest(ctx, source)
	}
	return err
}

// StandDown undoes Foretell, if that was a while ago.
func StandDown(ctx context.Context, db DB) error {
	_, err := db.Exec(ctx, `SELECT cleave.stand_down()`)
	return err
}

// Hold asks the routers to hold the group. It returns the attempt, which is the version that they must acknowledge.
func Hold(ctx context.Context, source DB, group int, epoch int64, target string) (int64, error) {
	return stepVersion(source.QueryRow(ctx, holdSQL, group, epoch, target))
}

// Evict has the routers fail the transactions that are still in the group, and Raise end their backends. It returns the version
// that routers must acknowledge.
func Evict(ctx context.Context, source DB, group int, attempt int64) (int64, error) {
	return stepVersion(source.QueryRow(ctx, `SELECT cleave.evict_writers($1, $2)`, group, attempt))
}

func stepVersion(row pgx.Row) (int64, error) {
	var version *int64
	if err := row.Scan(&version); err != nil {
		return 0, err
	}
	if version == nil {
		return 0, ErrLost
	}
	return *version, nil
}

// Raise waits for the group's open and prepared writers, for no longer than wait, and shuts out any more.
func Raise(ctx context.Context, source DB, group int, attempt int64, wait time.Duration) error {
	var raised bool
	err := source.QueryRow(ctx, raiseSQL, group, attempt, wait.Milliseconds()).Scan(&raised)
	switch {
	case sqlstate.Of(err) == sqlstate.LockNotAvailable:
		return ErrWriters
	case err == nil && !raised:
		return ErrLost
	}
	return err
}

// RunningSubscription names a subscription that keeps the fence from going up, if there is one.
func RunningSubscription(ctx context.Context, source DB, group int) (name string, err error) {
	err = source.QueryRow(ctx, `SELECT concat(cleave.running_subscription($1))`, group).Scan(&name)
	return name, err
}

// Rehearse readies a connection for the steps of a stall. Raise undoes that for a large group, since it drops every plan.
func Rehearse(ctx context.Context, db DB, group int) error {
	_, err := db.Exec(ctx, `SELECT set_config('synchronous_commit', 'off', true), cleave.rehearse_flip($1)`, group)
	return err
}

// HandOver leaves the outcome to the target, and returns the values of the group's sequences.
func HandOver(ctx context.Context, source DB, group int, attempt int64) (sequences json.RawMessage, err error) {
	err = source.QueryRow(ctx, handOverSQL, group, attempt).Scan(&sequences)
	if err == nil && sequences == nil {
		err = ErrLost
	}
	return sequences, err
}

// Reopen undoes a flip that has not been handed over. Either way it returns a durable record.
func Reopen(ctx context.Context, source DB, group int) (Record, error) {
	return scanRecord(source.QueryRow(ctx, `SELECT group_id, epoch, state, peer, sequences, '' FROM cleave.reopen($1)`, group))
}

// TakeOver opens the target after a durable hand-over at the given epoch, or returns ErrDeclined. It is safe to repeat at any later time.
func TakeOver(ctx context.Context, target DB, group int, handedAt int64, sequences json.RawMessage) error {
	var opened bool
	if err := target.QueryRow(ctx, takeOverSQL, group, handedAt+1, sequences).Scan(&opened); err != nil {
		return fmt.Errorf("open the target: %w", err)
	}
	if !opened {
		return ErrDeclined
	}
	return nil
}

// TakeBack reopens the source, once the target has durably declined. It is safe to repeat at any later time.
func TakeBack(ctx context.Context, source DB, group int, handedAt int64) error {
	_, err := source.Exec(ctx, `SELECT cleave.take_back($1, $2)`, group, handedAt)
	return err
}

// RetireCopy guards the source's copy against reads, once the target has opened. It is safe to repeat at any later time.
func RetireCopy(ctx context.Context, source DB, group int, handedAt int64) error {
	if _, err := source.Exec(ctx, `SELECT cleave.retire_copy($1, $2)`, group, handedAt); err != nil {
		return fmt.Errorf("guard the old copy: %w", err)
	}
	return nil
}

// A Writer is a transaction that has written or locked a group.
type Writer struct {
	ID          string
	Description string
}

// SlowWriters returns the group's writers that are older than the given age, oldest first. It leaves out those that wait
// for a lock: they are slow because others keep coming, which a hold stops. Drawers adds whoever has locked one of its sequences
// and is in a long statement, although reading a sequence takes the same lock.
func SlowWriters(ctx context.Context, db DB, group int, age time.Duration, drawers bool) (writers []Writer, err error) {
	err = db.QueryRow(ctx, `
		WITH locks AS MATERIALIZED (SELECT * FROM pg_locks)
		SELECT json_agg(json_build_object('ID', l.virtualtransaction,
			'Description', format('%s, open for %s s', who, round(extract(epoch FROM now() - since), 1))) ORDER BY since)
		FROM (
			SELECT virtualtransaction, pid FROM locks WHERE locktype = 'advisory' AND classid = 1668050481 AND objid = $1::int::oid AND objsubid = 2
				AND granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
			UNION SELECT virtualtransaction, pid FROM cleave.lockers($1)
			UNION SELECT virtualtransaction, pid FROM locks JOIN cleave.placed p ON p.relation = locks.relation JOIN pg_sequence ON seqrelid = p.relation
			WHERE $3 AND group_id = $1 AND pid IN (SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query_start < now() - $2::interval)
		) l, LATERAL (
			SELECT `+backendSQL+`, xact_start
			FROM pg_stat_activity WHERE pid = l.pid
			UNION ALL
			SELECT format('prepared transaction %L', gid), prepared FROM pg_prepared_xacts p
			JOIN locks x ON x.transactionid = p.transaction AND x.pid IS NULL AND x.virtualtransaction = l.virtualtransaction
		) w (who, since)
		WHERE since < now() - $2::interval AND l.virtualtransaction NOT IN (SELECT virtualtransaction FROM locks WHERE NOT granted)`, group, age, drawers).Scan(&writers)
	return writers, err
}
