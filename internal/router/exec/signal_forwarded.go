package exec

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/contain"
	"cleave/internal/router/state"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A join uses its session's connection now and then, so that cannot sleep. Another, the ear, stands for it meanwhile, and a cancel
// ends that one: see catalogedit/schema/65_signals.sql. It is of cleave's own user, since the client's may have no connection to spare.

const (
	listenSQL   = `SELECT pg_advisory_lock_shared(1668050462, $1)`
	unlistenSQL = `SELECT CASE WHEN pg_advisory_unlock_shared(1668050462, $1) THEN pg_try_advisory_xact_lock(1668050463, $1) END`

	lookEvery = 50 * time.Millisecond // for the end of the session's process
)

// hearingForwarded is hearingSignals for work that may use conn.
func (x *Executor) hearingForwarded(conn *pool.Conn, work func() (string, error)) (string, error) {
	x.GiveBodyIn(x.Stores.First(), conn.Primary, `SELECT cleave.forward_cancels()`)
	ear, release, err := borrowEar(x.Tx.Context(), conn)
	if err != nil { // the store is full; only a cancel between two fetches is then lost
		return work()
	}
	defer release()
	ctx, giveUp := context.WithCancel(conn.Primary.Context())
	defer giveUp()
	working, finish := context.WithCancel(x.Life)
	done := make(chan struct{})
	contain.Go(func() {
		defer close(done)
		if awaitSignal(ctx, working, ear, conn.PID); working.Err() == nil {
			x.Tx.Interrupt(state.ErrCanceled)
		}
	})
	tag, err := work()
	finish()
	defer time.AfterFunc(store.HoldLimit, giveUp).Stop()
	<-done
	var quiet bool
	if lost := ear.QueryRow(ctx, unlistenSQL, conn.PID).Scan(&quiet); lost != nil || !quiet { // a signal may still be on its way
		_ = ear.Close(ctx)
	}
	x.Tx.Claim(conn)
	return tag, cmp.Or(x.Probe(conn), err)
}

// borrowEar returns a connection that stands for conn.
func borrowEar(ctx context.Context, conn *pool.Conn) (ear *pgx.Conn, release func(), _ error) {
	own := conn.Primary.Pool
	lent, err := own.Acquire(ctx)
	if err != nil {
		return nil, nil, err
	}
	ear, release = lent.Conn(), lent.Release
	if stat := own.Stat(); stat.AcquiredConns() > stat.MaxConns()/2 { // commits and cuts need the rest
		ear, release = lent.Hijack(), func() { _ = ear.Close(ctx) }
	}
	if _, err := ear.Exec(ctx, listenSQL, conn.PID); err != nil {
		_ = ear.Close(ctx)
		release()
		return nil, nil, err
	}
	return ear, release, nil
}

// awaitSignal returns once the work, the ear or the process has ended.
func awaitSignal(ctx, working context.Context, ear *pgx.Conn, process uint32) {
	for lives := true; lives; {
		nap, cancel := context.WithTimeout(working, lookEvery)
		err := ear.PgConn().WaitForNotification(nap)
		if cancel(); !pgconn.Timeout(err) || working.Err() != nil {
			return
		}
		if ear.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_get_activity($1))`, process).Scan(&lives) != nil {
			return
		}
	}
}
