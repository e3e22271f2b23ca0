package store

import (
	"context"
	"errors"
	"time"

	"cleave/internal/base/sleep"
)

// A standby shows commits in the order of the log, and its primary in the order in which their backends wake. So a snapshot between two of
// the primary's may still be none that it ever had. A read may only use one that equals a snapshot which the primary took after it began.

// ErrAhead says that a standby's snapshot has a later commit. Another try may succeed.
var ErrAhead = errors.New("the standby has replayed a commit that the primary did not yet show")

// Moment is a snapshot of a primary.
type Moment struct {
	primary  *Primary
	snapshot string
	own      string // the transaction that took it, if that has written; it changed no row
	err      error
}

// momentSQL also has the log flushed, if an asynchronous commit may be missing there.
const momentSQL = `SELECT pg_current_snapshot()::text, ('x' || left(pg_walfile_name(at), 8))::bit(32)::bigint,
	CASE WHEN pg_current_wal_insert_lsn() > at THEN pg_logical_emit_message(true, 'cleave', '') ELSE at END - '0/0',
	coalesce(pg_current_xact_id_if_assigned()::text, '') FROM set_config('synchronous_commit', 'local', true), pg_current_wal_flush_lsn() at`

// CatchUp takes a Moment, and returns once the standby has all of it. The reader's connection must be open by then,
// since a server that restarts goes back in its log.
func (sb *Standby) CatchUp(g *Grant) (*Moment, error) {
	mine := &Moment{primary: g.Primary}
	sb.catchUp.Do(mine, func(all []*Moment) {
		ctx, cancel := context.WithTimeout(sb.ctx, standbyPatience)
		defer cancel()
		err := sb.reach(ctx, g, mine)
		if err == nil {
			err = g.Store.Vouch(ctx, g)
		}
		for _, m := range all {
			if m.snapshot, m.own = mine.snapshot, mine.own; err != nil || m.primary != g.Primary {
				m.err = errors.Join(ErrStandby, err)
			}
		}
	})
	return mine, mine.err
}

func (sb *Standby) reach(ctx context.Context, g *Grant, m *Moment) error {
	var goal logEnd
	err := g.Pool.QueryRow(ctx, momentSQL).Scan(&m.snapshot, &goal.timeline, &goal.lsn, &m.own)
	for pause := 100 * time.Microsecond; err == nil; pause = min(2*pause, 10*time.Millisecond) {
		var at logEnd
		if at, err = sb.probe(ctx); err == nil && at.timeline != goal.timeline {
			return ErrStandby
		} else if err == nil && at.lsn >= goal.lsn {
			return nil
		}
		sleep.For(ctx, pause)
	}
	sb.missed.Store(goal.lsn)
	return err
}

// aheadSQL looks for a commit that a standby has replayed, and that a snapshot of the primary lacks.
const aheadSQL = `SELECT EXISTS (SELECT FROM (
		SELECT pg_snapshot_xip($1::text::pg_snapshot)
		UNION ALL SELECT generate_series(pg_snapshot_xmax($1::text::pg_snapshot)::text::bigint, pg_snapshot_xmax(pg_current_snapshot())::text::bigint)::text::xid8) open (id)
	WHERE CASE WHEN id < pg_snapshot_xmax(pg_current_snapshot()) AND id::text <> $2 THEN pg_xact_status(id) = 'committed' END)`

// RequireAt returns ErrAhead unless the standby still has no commit beyond a Moment.
func (sb *Standby) RequireAt(ctx context.Context, m *Moment) error {
	var ahead bool
	err := sb.Pool.QueryRow(ctx, aheadSQL, m.snapshot, m.own).Scan(&ahead)
	if ahead {
		return ErrAhead
	}
	return err
}
