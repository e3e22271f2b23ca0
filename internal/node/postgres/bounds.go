package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/commit/xact"
	"cleave/internal/node/wal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// Routers show a busy sequence's ids up to a bound that is replicated ahead (schema/30_draws.sql), and the log may lack those draws.
// So a new primary keeps everyone out until it has raised each sequence to its bound, and until any long leases have run out.

// raiser has the connection to the application's database that does so.
type raiser struct {
	*Process
	conn *pgx.Conn
}

// readyFor is how long a sealed standby keeps a raiser's connection, in case it wins.
const readyFor = 5 * time.Second

// readyRaiser logs in while the election waits for the leases to end.
func (p *Process) readyRaiser() {
	ctx, cancel := context.WithTimeout(p.exited, readyFor)
	defer cancel()
	r := &raiser{Process: p}
	if _, err := r.hasBounds(ctx); err == nil {
		select {
		case p.raisers <- r:
			return
		case <-ctx.Done():
		}
	}
	r.close()
}

// takeRaiser does not wait for one that is not ready.
func (p *Process) takeRaiser() *raiser {
	select {
	case r := <-p.raisers:
		return r
	default:
		return &raiser{Process: p}
	}
}

func (r *raiser) connect(ctx context.Context) (err error) {
	if r.conn == nil || r.conn.IsClosed() {
		r.conn, err = connectTo(ctx, r.cluster, r.addr, r.cluster.Database)
	}
	return err
}

func (r *raiser) close() {
	if r.conn != nil {
		_ = r.conn.Close(r.exited)
	}
}

func (r *raiser) hasBounds(ctx context.Context) (bool, error) { return r.hasRows(ctx, "cleave.bounds") }

// hasRows is false for a store that cleave has not used yet, that has an earlier format, or whose database admits nobody.
func (r *raiser) hasRows(ctx context.Context, table string) (has bool, err error) {
	err = r.connect(ctx)
	if code := sqlstate.Of(err); code == sqlstate.UndefinedDatabase || code == sqlstate.NotInState {
		return false, nil
	} else if err == nil {
		err = r.conn.QueryRow(ctx, `SELECT to_regclass($1) IS NOT NULL`, table).Scan(&has)
	}
	if has {
		err = r.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM `+table+`)`).Scan(&has)
	}
	return has, err
}

// isNeeded comes before the promotion. It is true if the standby cannot tell.
func (r *raiser) isNeeded(ctx context.Context, end wal.Position) bool {
	if s := r.State(); !s.Standby || s.replayed < end.LSN {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, choreWait)
	defer cancel()
	has, err := r.hasBounds(ctx)
	if !has && err == nil {
		has, err = r.hasLongLeases(ctx)
	}
	return has || err != nil
}

// shutOut refuses logins, and ends the sessions of direct clients. cleave's own processes wait for store.PromotingSetting, and their
// logins fire no trigger meanwhile.
func (r *raiser) shutOut(ctx context.Context) error {
	settings := r.server.standbySettings()
	if settings[store.PromotingSetting] = "on"; hasLoginTriggers.Load() {
		settings[triggersSetting] = "off"
	}
	if err := errors.Join(r.server.writeAccess(false), r.server.writeConfigFile(settings)); err != nil {
		return err
	}
	r.signal(syscall.SIGHUP)
	spared, err := r.awaitShut(ctx)
	if sqlstate.Of(err) == sqlstate.CannotConnectNow { // so it has never had a session
		return nil
	} else if err != nil {
		return fmt.Errorf("shut clients out for the promotion: %w", err)
	}
	for pid := range r.titles { // one that is still logging in has the old rules, and is in no view yet
		if !slices.Contains(spared, pid) {
			_ = syscall.Kill(pid, syscall.SIGTERM) // the logger ignores it
		}
	}
	return nil
}

// awaitShut returns the processes that may stay, once the postmaster has read the new rules. One has no state until its login is over.
func (r *raiser) awaitShut(ctx context.Context) (spared []int, err error) {
	for shut := false; !shut; {
		err = r.use(ctx, func(conn *pgx.Conn) error {
			return conn.QueryRow(ctx, `SELECT current_setting($1) = 'on', ARRAY(
				SELECT pid FROM pg_stat_activity WHERE backend_type NOT IN ('client backend', 'walsender') OR usename = $2 AND state <> 'starting'
				UNION ALL SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = $3 AND pid IS NOT NULL)`,
				store.PromotingSetting, config.SystemUser, xact.OriginLockClass).Scan(&shut, &spared)
		})
		if err != nil || !shut && !sleep.For(ctx, time.Millisecond) {
			return nil, errors.Join(err, ctx.Err())
		}
	}
	return spared, nil
}

// AllowBounds tells a primary whether every node that could be the next is known to raise the sequences.
func (p *Process) AllowBounds(allow bool) error {
	defer p.signal(syscall.SIGHUP)
	settings := p.server.configured()
	if allow {
		settings[store.PromotingSetting] = "off"
	}
	return p.server.writeConfigFile(settings)
}

// raise waits for no standby. Whatever follows from it comes later in the same log.
func (r *raiser) raise(ctx context.Context) error {
	has, err := r.hasBounds(ctx)
	if err != nil && r.conn != nil && r.conn.IsClosed() { // a conflict with the replay has ended it
		has, err = r.hasBounds(ctx)
	}
	if has && err == nil {
		_, err = r.conn.Exec(ctx, `SET synchronous_commit = off; SELECT cleave.raise_sequences()`)
	}
	if err != nil {
		return fmt.Errorf("raise the sequences to their bounds: %w", err)
	}
	return nil
}
