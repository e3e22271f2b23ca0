package store

import (
	"context"
	"errors"
	"time"

	"cleave/internal/base/combine"
	"cleave/internal/base/sleep"
)

// A snapshot on a standby is as good as one on the primary if it has all that the primary showed before the read, and nothing
// that the primary does not show by the answer. A standby can be ahead: it replays a commit that still waits for a majority,
// which the next read on the primary would miss, and which a failover may lose.

// readCheck is one reader's share in a round of questions.
type readCheck struct {
	primary *Primary
	err     error
}

// share runs ask, or waits for another reader's run that begins after the call.
func (sb *Standby) share(q *combine.Queue[*readCheck], g *Grant, ask func(context.Context) error) error {
	mine := &readCheck{primary: g.Primary}
	q.Do(mine, func(all []*readCheck) {
		ctx, cancel := context.WithTimeout(sb.ctx, standbyPatience)
		defer cancel()
		err := ask(ctx)
		if err == nil {
			err = g.Store.Vouch(ctx, g)
		}
		for _, c := range all {
			if err != nil || c.primary != g.Primary {
				c.err = errors.Join(ErrStandby, err)
			}
		}
	})
	return mine.err
}

// CatchUp returns once the standby shows every commit that the primary did at the call. The reader's connection must be open
// by then, since a server that restarts goes back in its log.
func (sb *Standby) CatchUp(g *Grant) error {
	return sb.share(&sb.catchUp, g, func(ctx context.Context) error {
		var goal logEnd
		err := g.Pool.QueryRow(ctx, `SELECT ('x' || left(pg_walfile_name(at), 8))::bit(32)::bigint, at - '0/0' FROM pg_current_wal_flush_lsn() at`).
			Scan(&goal.timeline, &goal.lsn)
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
	})
}

// aheadSQL lists the commits that a standby has replayed, and that a snapshot of the primary lacks.
const aheadSQL = `SELECT array_agg(id::text) FROM (
		SELECT pg_snapshot_xip($1::text::pg_snapshot)
		UNION ALL SELECT generate_series(pg_snapshot_xmax($1::text::pg_snapshot)::text::bigint, pg_snapshot_xmax(pg_current_snapshot())::text::bigint)::text::xid8) open (id)
	WHERE CASE WHEN id < pg_snapshot_xmax(pg_current_snapshot()) THEN pg_xact_status(id) = 'committed' END`

// AwaitVisible returns once the primary shows every commit that the standby did at the call.
func (sb *Standby) AwaitVisible(g *Grant) error {
	return sb.share(&sb.visible, g, func(ctx context.Context) error {
		var snapshot string
		if err := g.Pool.QueryRow(ctx, `SELECT pg_current_snapshot()::text`).Scan(&snapshot); err != nil {
			return err
		}
		var ahead []string
		err := sb.Pool.QueryRow(ctx, aheadSQL, snapshot).Scan(&ahead)
		for pause := time.Duration(0); err == nil && ahead != nil; pause = min(2*pause+100*time.Microsecond, 10*time.Millisecond) {
			sleep.For(ctx, pause)
			err = g.Pool.QueryRow(ctx, `SELECT array_agg(id) FROM unnest($1::text[]) id WHERE NOT pg_visible_in_snapshot(id::xid8, pg_current_snapshot())`, ahead).Scan(&ahead)
		}
		return err
	})
}
