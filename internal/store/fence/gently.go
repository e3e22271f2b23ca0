package fence

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/pg/sqlstate"
)

// An application's statements queue behind cleave's wait for a table's lock, so the wait starts at LockTimeout. It
// grows only on a table so busy that its writers, each brief, are never all gone that soon.
const (
	LockTimeout        = 100 * time.Millisecond
	longestLockTimeout = time.Second
)

// gentleSQL also ends the transaction of a caller that is paused while it holds locks. The early check for deadlocks
// makes the caller their victim, and makes autovacuum give way. The replica role keeps the application's event triggers
// from firing. Only a superuser may ask for those two.
const gentleSQL = `SET LOCAL lock_timeout = %d; SET LOCAL idle_in_transaction_session_timeout = '1s';
	SELECT set_config('deadlock_timeout', '20ms', true), set_config('session_replication_role', 'replica', true) WHERE cleave.is_superuser()`

// backendSQL describes a row of pg_stat_activity.
const backendSQL = `format('the transaction of backend %s (user %s, application "%s", %s)', pid, usename, application_name, state)`

type onWaitKey struct{}

// OnWait returns a context under which Gently tells report what it is waiting for.
func OnWait(ctx context.Context, report func(string)) context.Context {
	return context.WithValue(ctx, onWaitKey{}, report)
}

// blocker is the oldest transaction in the way of a lock.
type blocker struct {
	who   string
	began time.Time
}

// Gently runs DDL in a transaction that gives way when it cannot have its locks soon, and tries again until it can.
func Gently(ctx context.Context, db *pgxpool.Pool, what string, ddl func(pgx.Tx) error) error {
	var last blocker
	for timeout, pause := LockTimeout, LockTimeout; ; pause = min(2*pause, 2*time.Second) {
		in, err := attemptDDL(ctx, db, timeout, ddl)
		if code := sqlstate.Of(err); code != lockNotAvailable && code != sqlstate.Deadlock {
			return err
		}
		switch {
		case in.began.IsZero(): // the look came too late to tell
		case in.began.Equal(last.began) || last.began.IsZero():
			timeout, last = LockTimeout, in // a longer wait will not outlast one long transaction
		default:
			timeout, last = min(2*timeout, longestLockTimeout), in
		}
		slog.Info("waiting for a lock", "to", what, "behind", in.who)
		if report, ok := ctx.Value(onWaitKey{}).(func(string)); ok {
			report(fmt.Sprintf("waiting to %s, behind %s", what, in.who))
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: waiting for %s: %w", what, in.who, context.Cause(ctx))
		case <-time.After(pause):
		}
	}
}

func attemptDDL(ctx context.Context, db *pgxpool.Pool, timeout time.Duration, ddl func(pgx.Tx) error) (blocker, error) {
	in := blocker{who: "another transaction"}
	looked := make(chan struct{})
	var look *time.Timer
	err := pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, fmt.Sprintf(gentleSQL, timeout.Milliseconds())); err != nil {
			return err
		}
		pid := int32(tx.Conn().PgConn().PID())
		look = time.AfterFunc(timeout/2, func() {
			defer close(looked)
			// If this fails or finds nobody, the blocker just has no name.
			_ = db.QueryRow(ctx, `SELECT `+backendSQL+`, xact_start FROM pg_stat_activity
				WHERE pid = ANY (pg_blocking_pids($1)) AND xact_start IS NOT NULL ORDER BY xact_start LIMIT 1`, pid).Scan(&in.who, &in.began)
		})
		return ddl(tx)
	})
	if look != nil && !look.Stop() {
		<-looked
	}
	return in, err
}
