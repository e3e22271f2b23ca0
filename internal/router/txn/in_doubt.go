package txn

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/contain"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A prepared transaction keeps its locks until its decider is back. A barrier gives up on it, but a statement can meet those locks without
// one: it was in line before the PREPARE, or inserts the same key. So during an outage each store is asked whom such a transaction holds up.

// heldUpSQL returns those of some backends that wait for a prepared transaction, or in line for a row behind one that does, with its name.
const heldUpSQL = `
	WITH locks AS MATERIALIZED (
		SELECT pid, granted, locktype, virtualtransaction, transactionid,
			(locktype, database, relation, page, tuple, transactionid, classid, objid, objsubid)::text AS object FROM pg_locks
	), first AS MATERIALIZED (
		SELECT waiter.pid, gid FROM pg_prepared_xacts JOIN locks own ON own.transactionid = transaction AND own.pid IS NULL
		JOIN locks held ON held.virtualtransaction = own.virtualtransaction AND held.pid IS NULL
		JOIN locks waiter ON waiter.object = held.object AND NOT waiter.granted
		WHERE CASE WHEN waiter.locktype = 'transactionid' THEN true ELSE 0 = ANY (pg_blocking_pids(waiter.pid)) END
	)
	SELECT pid, gid FROM (TABLE first UNION
		SELECT behind.pid, gid FROM first JOIN locks line ON line.pid = first.pid AND line.locktype = 'tuple' AND line.granted
		JOIN locks behind ON behind.object = line.object AND NOT behind.granted) w
	WHERE pid = ANY ($1)`

// longWait is a pipeline that was already running at the last look.
type longWait struct {
	tx    *Tx
	count uint32 // its Tx.waits
}

// freeHeldUp interrupts the statements that a store which is down holds up in another. It takes and returns the waits that it has seen.
func (c *Cluster) freeHeldUp(down []string, before map[*Tx]uint32) map[*Tx]uint32 {
	if down == nil {
		return nil
	}
	seen, waits := map[*Tx]uint32{}, map[*store.Primary]map[uint32]longWait{}
	for tx := range c.transactions {
		tx.mu.Lock()
		for _, conn := range tx.awaited() {
			if seen[tx] = tx.waits; before[tx] != tx.waits || slices.Contains(down, conn.Primary.Store.Name) {
				continue
			}
			if waits[conn.Primary] == nil {
				waits[conn.Primary] = map[uint32]longWait{}
			}
			waits[conn.Primary][conn.PID] = longWait{tx, tx.waits}
		}
		tx.mu.Unlock()
	}
	var asking contain.Tasks
	for at, byPID := range waits {
		asking.Go(func() { freeHeldUpAt(at, down, byPID) })
	}
	asking.Wait()
	return seen
}

// awaited returns the connections that the session may be waiting for. The caller holds mu.
func (tx *Tx) awaited() (conns []*pool.Conn) {
	for _, h := range tx.held {
		if tx.committing || slices.Contains(tx.running, h.conn) {
			conns = append(conns, h.conn)
		}
	}
	return conns
}

// freeHeldUpAt leaves a failure to the next look.
func freeHeldUpAt(at *store.Primary, down []string, waits map[uint32]longWait) {
	ctx, cancel := context.WithTimeout(at.Context(), time.Second)
	defer cancel()
	var pid uint32
	var name string
	deciders := map[uint32]string{}
	rows, _ := at.Pool.Query(ctx, heldUpSQL, slices.Collect(maps.Keys(waits)))
	_, _ = pgx.ForEachRow(rows, []any{&pid, &name}, func() error {
		if gid, ours := xact.ParseGID(name); ours && slices.Contains(down, gid.Decider) {
			deciders[pid] = gid.Decider
		}
		return nil
	})
	for pid, decider := range deciders {
		waits[pid].interrupt(sqlstate.Errorf(sqlstate.Retry, "the statement waits for a commit that is in doubt, because store %s has no primary", decider))
	}
}

func (w longWait) interrupt(cause error) {
	w.tx.mu.Lock()
	defer w.tx.mu.Unlock()
	switch {
	case w.tx.waits != w.count:
	case w.tx.committing:
		w.tx.abortWait(cause)
	default:
		w.tx.cancel(cause)
		w.tx.cancelRunning()
		w.tx.chase()
	}
}
