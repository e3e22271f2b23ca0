package deadlock

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

// A lockWait is a backend that waits for a lock.
type lockWait struct {
	PID      uint32
	Since    int64
	Blockers []uint32 // zero stands for any prepared transaction
	Queued   []uint32 // those of them that hold nothing in its way, and are only ahead of it in the lock's queue
	Prepared []int64  // the serials of the prepared participants in its way
	Holds    []int64  // its own exclusive advisory locks, among which is its serial if it is preparing
}

// A prepared transaction has no pid. Its locks share a virtual id, and one of them is on its serial.
const lockWaitsSQL = `
WITH every AS MATERIALIZED (SELECT * FROM pg_locks), locks AS MATERIALIZED (
	SELECT pid, virtualtransaction, granted, waitstart,
		ROW(locktype, database, relation, page, tuple, virtualxid, transactionid, classid, objid, objsubid)::text AS target,
		array_position('{AccessShareLock, RowShareLock, RowExclusiveLock, ShareUpdateExclusiveLock, ShareLock,
			ShareRowExclusiveLock, ExclusiveLock, AccessExclusiveLock}'::text[], mode) AS mode,
		CASE WHEN locktype = 'advisory' AND objsubid = 1 AND mode = 'ExclusiveLock' AND granted
			THEN classid::bigint << 32 | objid::bigint END AS key
	FROM every WHERE pid IS NULL OR locktype = 'advisory' OR pid IN (SELECT pid FROM every WHERE NOT granted)
), conflicts (mode, others) AS (
	VALUES (1, '{8}'::int[]), (2, '{7,8}'), (3, '{5,6,7,8}'), (4, '{4,5,6,7,8}'), (5, '{3,4,6,7,8}'),
		(6, '{3,4,5,6,7,8}'), (7, '{2,3,4,5,6,7,8}'), (8, '{1,2,3,4,5,6,7,8}')
), prepared AS (
	SELECT w.pid, array_agg(DISTINCT k.key) AS serials
	FROM locks w JOIN conflicts USING (mode)
	JOIN locks held ON held.target = w.target AND held.pid IS NULL AND held.mode = ANY (others)
	JOIN locks k ON k.virtualtransaction = held.virtualtransaction AND k.pid IS NULL AND k.key IS NOT NULL
	WHERE NOT w.granted GROUP BY w.pid
), queued AS (
	SELECT w.pid, array_agg(rival.pid) AS rivals
	FROM locks w JOIN conflicts USING (mode)
	JOIN locks rival ON rival.target = w.target AND NOT rival.granted AND rival.mode = ANY (others)
	WHERE NOT w.granted AND NOT EXISTS (
		SELECT FROM locks held WHERE held.pid = rival.pid AND held.target = w.target AND held.granted AND held.mode = ANY (others))
	GROUP BY w.pid
), holds AS (
	SELECT pid, array_agg(key) AS keys FROM locks WHERE key IS NOT NULL GROUP BY pid
)
SELECT pid, (extract(epoch FROM waitstart) * 1e6)::bigint, pg_blocking_pids(pid), rivals, serials, keys
FROM locks LEFT JOIN queued USING (pid) LEFT JOIN prepared USING (pid) LEFT JOIN holds USING (pid)
WHERE NOT granted AND waitstart IS NOT NULL`

func lockWaits(ctx context.Context, p *store.Primary) ([]lockWait, error) {
	rows, _ := p.Pool.Query(ctx, lockWaitsSQL)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[lockWait])
}

// owners finds the transaction that a backend or a prepared participant belongs to.
type owners struct {
	byBackend map[Backend]node
	bySerial  map[int64]node
}

func (o owners) of(b Backend) node { return cmp.Or(o.byBackend[b], node{lone: b}) }

func ownersOf(reports map[string]report, waits map[string][]lockWait) owners {
	o := owners{map[Backend]node{}, map[int64]node{}}
	for router, r := range reports {
		for _, w := range r.Waits {
			n := node{router: router, wait: w.ID}
			for _, b := range w.Backends {
				o.byBackend[b] = n
			}
			if w.Serial != 0 {
				o.bySerial[w.Serial] = n
			}
		}
	}
	for store, inStore := range waits {
		for _, w := range inStore {
			for _, key := range w.Holds {
				if xact.IsSerial(key) {
					o.bySerial[key] = o.of(Backend{store, w.PID})
				}
			}
		}
	}
	return o
}

// join turns the stores' lock waits into edges between the routers' transactions.
func join(reports map[string]report, waits map[string][]lockWait) (edges []edge) {
	o := ownersOf(reports, waits)
	for store, inStore := range waits {
		for _, w := range inStore {
			from := o.of(Backend{store, w.PID})
			for _, pid := range w.Blockers {
				if pid != 0 {
					edges = append(edges, edge{from, o.of(Backend{store, pid}), store, w.PID, w.Since, slices.Contains(w.Queued, pid)})
				}
			}
			for _, serial := range w.Prepared {
				if to, ok := o.bySerial[serial]; ok {
					edges = append(edges, edge{from, to, store, w.PID, w.Since, false})
				}
			}
		}
	}
	return edges
}
