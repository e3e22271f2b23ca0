package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

// sweepEvery is how often a store is searched for backends whose router this process never saw. The search stops the
// store's lock manager for a moment. While routers without a lease have connections, a late BEGIN may arrive on one, and
// the search is made more often.
const (
	sweepEvery     = 5 * time.Second
	sweepWhileIdle = 500 * time.Millisecond
)

// A reaper keeps a store's roster, and ends the open transactions of silent routers when others wait for them. A router
// that is paused or cut off closes no connection, so the store would keep its locks for good.
type reaper struct {
	store     *store.Store
	roster    *roster
	heldUp    func(context.Context) bool // may be nil
	nextSweep time.Time
}

func (r *reaper) step(ctx context.Context, g *store.Grant) error {
	if r.store.Resting() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := r.callRoll(ctx, g); err != nil || time.Now().Before(r.nextSweep) {
		return err
	}
	var origins, active []uint32
	sweep := time.Now()
	err := g.Pool.QueryRow(ctx, `WITH locks AS MATERIALIZED (SELECT * FROM pg_locks)
		SELECT array_agg(DISTINCT objid), array_agg(DISTINCT objid) FILTER (WHERE virtualtransaction NOT LIKE '%/0' OR pid IN (`+inGroups+`))
		FROM locks WHERE `+originLock, xact.OriginLockClass).Scan(&origins, &active)
	if err != nil {
		return err
	}
	// The leases are read again: a router takes its lease before it connects.
	if err := r.callRoll(ctx, g); err != nil || !g.Valid() {
		return err
	}
	r.nextSweep = sweep.Add(sweepEvery)
	gone := func(origin uint32) bool { return r.roster.gone(xact.Origin(origin), sweep) }
	if slices.ContainsFunc(origins, gone) {
		r.nextSweep = sweep.Add(sweepWhileIdle)
	}
	for _, origin := range active {
		if gone(origin) {
			r.store.Want() // a direct client may come to wait for it
			r.nextSweep = time.Time{}
			if err := r.endTransactions(ctx, g, origin); err != nil {
				return err
			}
		}
	}
	return nil
}

const originLock = `locktype = 'advisory' AND classid = $1 AND objsubid = 2 AND granted
	AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`

// inGroups lists the backends that hold a fence's lock. After a procedure that commits, an idle one does until its router says otherwise.
const inGroups = `SELECT pid FROM locks WHERE locktype = 'advisory' AND classid = 1668050481 AND objsubid = 2 AND granted`

// beforeFlips lists the backends that a flip waits for. No lock shows that wait, since it would hold up the group's other writers.
const beforeFlips = `SELECT l.pid FROM cleave.imminent JOIN cleave.authority USING (group_id, epoch), LATERAL (
	` + inGroups + ` AND objid = group_id::oid UNION SELECT pid FROM cleave.lockers(group_id)) l WHERE l.pid IS NOT NULL`

// callRoll also removes the leases of silent routers, which spares the next announcement the wait for them.
func (r *reaper) callRoll(ctx context.Context, g *store.Grant) error {
	start := time.Now()
	leases, err := g.Leases(ctx)
	if now := r.store.Last(); err != nil || !now.Valid() || !now.Since.Equal(g.Since) {
		return err
	}
	for _, l := range r.roster.observe(g, leases, start, time.Now()) {
		r.nextSweep = time.Time{}
		if err := g.Revoke(ctx, l, g.State.LeaseWait()); err != nil {
			return err
		}
		r.roster.forget(l)
		if slices.ContainsFunc(leases, func(kept store.RouterLease) bool { return kept.Router == l.Router }) { // or it gave the lease up
			slog.Info("a router has gone", "router", l.Router, "store", r.store.Name)
		}
	}
	return nil
}

// endTransactions ends all of a router's transactions once one holds someone up. Those that queue for the same rows
// would otherwise be found only one after another. One that waits for the standbys is spared, or others would see its commit too soon.
func (r *reaper) endTransactions(ctx context.Context, g *store.Grant, origin uint32) error {
	rows, _ := g.Pool.Query(ctx, `
		WITH locks AS MATERIALIZED (SELECT * FROM pg_locks),
		open AS MATERIALIZED (
			SELECT pid FROM locks WHERE `+originLock+` AND objid = $2
			INTERSECT (SELECT pid FROM pg_stat_activity WHERE xact_start IS NOT NULL UNION `+inGroups+`)),
		doomed AS MATERIALIZED (
			SELECT pid FROM open WHERE $3 OR EXISTS (SELECT FROM locks WHERE NOT granted AND pg_blocking_pids(pid) && ARRAY(TABLE open))
				OR ARRAY(`+beforeFlips+`) && ARRAY(TABLE open))
		SELECT pid FROM doomed WHERE CASE WHEN (SELECT wait_event FROM pg_stat_get_activity(doomed.pid)) IS DISTINCT FROM 'SyncRep'
			THEN pg_terminate_backend(pid) END`, xact.OriginLockClass, origin, r.heldUp != nil && r.heldUp(ctx))
	pids, err := pgx.CollectRows(rows, pgx.RowTo[int32])
	if len(pids) > 0 {
		reapedTotal.WithLabelValues(r.store.Name).Add(float64(len(pids)))
		slog.Warn("ended transactions of a silent router that held others up", "store", r.store.Name, "backends", pids)
	}
	return err
}
