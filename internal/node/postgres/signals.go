package postgres

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store/catalogedit"
)

// A cancel or a terminate ends a backend's wait for its standbys, and so shows others a commit that a failover can lose.
// No setting prevents that. So in each database the two functions that send them are replaced by ones that wait for the commit.

// foundingWait takes the place of choreWait in a new store, which nobody is waiting to use again.
const foundingWait = time.Minute

// guardSignals does so in a store that is new, or that an earlier release made.
func (p *Process) guardSignals(ctx context.Context) {
	wait := choreWait
	if p.server.Founding() {
		wait = foundingWait
	}
	p.chore(ctx, wait, "guard pg_cancel_backend and pg_terminate_backend", func() error {
		var databases []string
		err := p.use(p.exited, func(conn *pgx.Conn) error { // this connection's database is the last, and so speaks for all
			return conn.QueryRow(p.exited, `SELECT ARRAY(SELECT datname::text FROM pg_database WHERE datallowconn AND datconnlimit <> -2
				AND to_regproc('pg_toast.await_commit') IS NULL ORDER BY datname = current_database(), datname <> $1)`, p.cluster.Database).Scan(&databases)
		})
		for i, database := range databases {
			if err == nil || i < len(databases)-1 {
				err = errors.Join(err, p.guardSignalsIn(database))
			}
		}
		return err
	})
}

func (p *Process) guardSignalsIn(database string) error {
	conn, err := connectTo(p.exited, p.cluster, p.addr, database)
	if err != nil {
		return err
	}
	defer conn.Close(p.exited)
	_, err = conn.Exec(p.exited, `SET synchronous_commit = local; SET lock_timeout = '1s';`+catalogedit.GuardSignals) // the next primary would look again
	return err
}
