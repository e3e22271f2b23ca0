package xact

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// replicate is a select list that makes the coming commit wait for the standbys, and warn if that wait is cancelled,
// whatever the client has set, unless that is more. It runs under the client's search_path.
const replicate = `pg_catalog.set_config('synchronous_commit',
		CASE WHEN pg_catalog.current_setting('synchronous_commit') OPERATOR(pg_catalog.=) 'remote_apply' THEN 'remote_apply' ELSE 'on' END, true),
	CASE WHEN pg_catalog.current_setting('client_min_messages') OPERATOR(pg_catalog.=) 'error'
		OR pg_catalog.current_setting('log_min_messages') OPERATOR(pg_catalog.<>) 'warning'
		OR pg_catalog.current_setting('log_error_verbosity') OPERATOR(pg_catalog.=) 'terse' THEN cleave.heed_warnings() END`

// BeforeCommit returns the last statement of a single-store transaction that wrote. It returns one row.
// Gate is for a transaction that wrote a joined table. Send the commit in the same pipeline. The statement is a select
// list and no more, so that a receipt can join it.
func (c *Committer) BeforeCommit(gate bool) wire.Query {
	if gate {
		return wire.Query{SQL: `SELECT cleave.pass_gate()`}
	}
	return wire.Query{SQL: `SELECT ` + replicate}
}

// Decide returns the statement that makes the decider's transaction commit the given ones with it. Send it last, in
// the same pipeline as the COMMIT, because cuts wait for that. It fails with 40001 if any of them has been aborted.
func (c *Committer) Decide(ids ...ID) wire.Query {
	return wire.Query{
		SQL: `SELECT cleave.decide($1, $2, $3, $4)`,
		Params: [][]byte{
			[]byte(c.token()),
			arrayOf(ids, func(b []byte, id ID) []byte { return strconv.AppendInt(b, id.DecisionEpoch, 10) }),
			arrayOf(ids, func(b []byte, id ID) []byte { return strconv.AppendInt(b, id.Serial, 10) }),
			arrayOf(ids, func(b []byte, id ID) []byte { return append(append(append(b, '"'), id.Prepared...), '"') }),
		},
	}
}

// DecideAlone commits a transaction that has no participant left unprepared.
func (c *Committer) DecideAlone(ctx context.Context, decider *store.Store, id ID) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	g, err := decider.Await(ctx)
	if err != nil {
		return err
	}
	q := c.Decide(id)
	return g.Durably(ctx, func(conn *pgx.Conn) error {
		return conn.PgConn().ExecParams(ctx, q.SQL, q.Params, nil, nil, nil).Read().Err
	})
}

func arrayOf(ids []ID, appendField func([]byte, ID) []byte) []byte {
	b := append(make([]byte, 0, 2+20*len(ids)), '{')
	for i, id := range ids {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendField(b, id)
	}
	return append(b, '}')
}

// OriginLockClass is the first key of the advisory lock by which a backend shows its router. The origin is the second.
const OriginLockClass = 0x636c7672

// Enlist returns the statement that a router runs once on each new connection to a store. It lets a coordinator end
// the connection's transaction if the router goes silent while that holds others up. Its second lock, on the complement
// of the backend's pid, is for cleave.await_backend.
func Enlist(routerID string) wire.Query {
	return wire.Query{Once: true, SQL: fmt.Sprintf(`SELECT pg_catalog.pg_advisory_lock_shared(%d, '%d'),
		pg_catalog.pg_try_advisory_lock_shared(pg_catalog.int84mi(%d, pg_catalog.pg_backend_pid()))`,
		OriginLockClass, int32(OriginOf(routerID)), int64(OriginLockClass)<<32|math.MaxUint32)}
}

// preparedLockClass is the first key of the locks that a prepared participant holds shared: one for each bit of its mask, and
// its decider. A cut that cannot reach that decider's gate takes them in its place.
const preparedLockClass = 1668050470

// setOf numbers a decider's locks by its name. Its place differs between processes while a store is taken out of the cluster file.
func setOf(decider *store.Store) int { return int(hash(decider.Name) >> 7) }

// lockKeys returns an array with a key for each bit of a mask.
func lockKeys(set int, tables Mask) []byte {
	keys := []byte{'{'}
	for bit := range 64 {
		if tables&(1<<bit) != 0 {
			keys = append(strconv.AppendInt(keys, int64(set*64+bit), 10), ',')
		}
	}
	return append(bytes.TrimSuffix(keys, []byte{','}), '}')
}

// ExcludePrepared returns a statement that waits until no participant that has written the tables is prepared for the decider,
// and lets none be prepared until its own transaction ends.
func ExcludePrepared(decider *store.Store, tables []string) string {
	return fmt.Sprintf(`SELECT pg_advisory_xact_lock(%d, k) FROM unnest('%s'::int[]) k`, preparedLockClass, lockKeys(setOf(decider), MaskOf(tables)))
}

var lockAndForceSQL = fmt.Sprintf(`SELECT pg_catalog.pg_current_xact_id(), pg_catalog.pg_advisory_xact_lock($1), %s,
	(SELECT pg_catalog.count(pg_catalog.pg_advisory_xact_lock_shared(%d, k)) FROM pg_catalog.unnest($2::pg_catalog.int4[]) k)`, replicate, preparedLockClass)

// prepareQueries returns the pipeline that prepares a participant. The participant keeps an advisory lock for barriers to wait on.
func prepareQueries(gid GID, decider *store.Store) []wire.Query {
	return []wire.Query{
		{SQL: lockAndForceSQL, Params: [][]byte{strconv.AppendInt(nil, gid.Serial, 10), lockKeys(setOf(decider), gid.Wrote)}},
		{SQL: `PREPARE TRANSACTION ` + gid.literal(), Once: true},
	}
}

// CheckCommit takes the result of a COMMIT or a PREPARE TRANSACTION, if it has one, and the error of its pipeline. The
// tag outranks an error, since PostgreSQL holds a cancel back while it commits and may raise it afterwards.
//
// It also finds the two failures that come with no error: a rollback, for which it returns a refusal, and a commit that
// may not be replicated, whose outcome is unknown.
func CheckCommit(r wire.Result, err error) error {
	switch {
	case !r.Completed():
		return err
	case r.Tag == "ROLLBACK":
		return sqlstate.Errorf(sqlstate.FailedTransaction, "the transaction had failed, and was rolled back")
	case slices.ContainsFunc(r.Notices, store.Unreplicated):
		return store.ErrUnreplicated
	}
	return nil
}

// refusal returns the server's error if it says that the transaction is over and was not applied.
func refusal(err error) (*pgconn.PgError, bool) {
	pgErr, ok := errors.AsType[*pgconn.PgError](err)
	return pgErr, ok && cmp.Or(pgErr.SeverityUnlocalized, pgErr.Severity) == "ERROR" && pgErr.Code != sqlstate.OutcomeUnknown
}
