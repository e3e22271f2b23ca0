package postgres

import (
	"context"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/pg/sqlstate"
)

// Leases are long while slow disks make every commit slow. See models/stretch.pml.

const (
	// The processes of an older format would not wait a long lease out.
	grantSQL = `WITH old AS (DELETE FROM cleave.long_leases WHERE NOT EXISTS (SELECT FROM cleave.upgrade))
		INSERT INTO cleave.long_leases SELECT true WHERE NOT EXISTS (SELECT FROM cleave.upgrade)`
	withdrawSQL = `WITH withdrawn AS (UPDATE cleave.long_leases SET granted = false) SELECT`
	forgetSQL   = `WITH forgotten AS (DELETE FROM cleave.long_leases) SELECT`
)

// FitLeases runs on a primary until it ends. SlowDisks counts the nodes whose disks are slow, and is 0 unless all would wait long leases out.
func (p *Process) FitLeases(slowDisks func() int) {
	r := &raiser{Process: p}
	defer r.close()
	granted, recorded := false, p.foundLongLeases // the row that it has found may be a withdrawn one
	for dragged, withdrawn := time.Now(), (time.Time{}); sleep.ToBeat(p.exited, timing.Heartbeat); {
		s := p.State()
		slowFor := time.Since(s.brisk)
		if s.drags() && slowDisks() > 0 {
			dragged = time.Now()
		}
		switch {
		case !s.Committed:
		// A primary whose disk alone is slow gets time to be replaced, which long leases would put off.
		case !granted && (slowFor >= timing.StuckLimit && slowDisks() > 1 || slowFor >= lately && slowDisks() > 0):
			if granted, recorded, withdrawn = r.write(grantSQL), true, (time.Time{}); granted { // one that has failed may have committed
				slog.Warn("the disks are slow, so leases are long, and a failover would take longer", "lease", timing.LongLease)
			}
		case !recorded || time.Since(dragged) < lately:
		case withdrawn.IsZero():
			if granted = false; r.write(withdrawSQL) {
				withdrawn = time.Now()
			}
		case time.Since(withdrawn) >= timing.LongLeaseWait:
			recorded = !r.write(forgetSQL)
			r.close()
		}
	}
}

// write says whether a statement has had a row. A store without the table needs none. It waits for no disk, since a renewal that has seen
// the row commits later in the same log, and a change that is lost only makes the next primary wait.
func (r *raiser) write(sql string) bool {
	var tag pgconn.CommandTag
	err := r.connect(r.exited)
	if err == nil {
		tag, err = r.conn.Exec(r.exited, `SET synchronous_commit = off; `+sql)
	}
	if err != nil {
		slog.Debug("cannot change the leases' length", "error", err)
	}
	return sqlstate.Of(err) == sqlstate.UndefinedTable || err == nil && tag.RowsAffected() > 0
}

// hasLongLeases needs the whole log to have been replayed.
func (r *raiser) hasLongLeases(ctx context.Context) (bool, error) {
	return r.hasRows(ctx, "cleave.long_leases")
}

// outwaitLongLeases keeps a new primary shut until the old one's have run out. The election has waited for short ones by then.
func (r *raiser) outwaitLongLeases(ctx context.Context, elected time.Time) (err error) {
	if r.foundLongLeases, err = r.hasLongLeases(ctx); !r.foundLongLeases {
		return err
	}
	slog.Info("waiting for long leases to run out")
	sleep.For(ctx, timing.LongLeaseWait-timing.LeaseWait-time.Since(elected))
	return ctx.Err()
}
