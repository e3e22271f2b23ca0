package txn

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/base/rpc"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// interrupts lets other goroutines stop a session's current statement.
//
// A cancel request goes to a store while mu is held, and the session takes mu before it uses that connection for
// anything else. So the request cannot hit a commit, or the connection's next user.
type interrupts struct {
	id        uint32                      // see Register
	exchanges atomic.Uint32               // is odd while the session waits for its client
	waitsAt   atomic.Pointer[store.Store] // see AwaitsCleave
	failed    atomic.Bool

	mu       sync.Mutex
	ctx      context.Context // ends the router's own waits; only the session's goroutine replaces it
	cancel   context.CancelCauseFunc
	running  []*pool.Conn
	shielded []*pool.Conn // see QueueOwed
	withheld bool         // a cancel request waits for one of those
	cancelIf string       // a condition on its backend, if the running pipeline commits
	victim   bool         // ctx was ended by a deadlock, and by nothing else
	chasing  bool         // see chase

	underWay     *analyze.Plan // the present statement, unless it is a plain one
	patientUntil time.Time     // zero if its transaction had a connection before it
	holdings
}

// Rearm forgets an interruption that was meant for an earlier message.
func (tx *Tx) Rearm() {
	if tx.ctx == nil || tx.ctx.Err() != nil {
		tx.mu.Lock()
		defer tx.mu.Unlock()
		tx.rearm()
	}
}

func (tx *Tx) rearm() {
	tx.ctx, tx.cancel = context.WithCancelCause(tx.cluster.life)
	tx.victim = false
}

// Reprieve is Rearm for a deadlock's victim that nothing else has interrupted, and says whether this is one.
func (tx *Tx) Reprieve() bool {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	if !tx.victim {
		return false
	}
	tx.rearm()
	return true
}

// Context ends when the current statement is interrupted.
func (tx *Tx) Context() context.Context { return tx.ctx }

// Interrupt makes the current statement fail with cause.
func (tx *Tx) Interrupt(cause error) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.victim = false
	tx.cancel(cause)
	tx.cancelRunning()
	tx.chase()
}

// cancelRunning sends the cancel requests. The caller holds mu.
func (tx *Tx) cancelRunning() {
	for _, conn := range tx.running {
		if slices.Contains(tx.shielded, conn) {
			tx.withheld = true
			continue
		}
		if tx.cancelIf == "" || backendIs(conn, tx.cancelIf) {
			conn.Cancel()
		}
	}
}

// A cancel would end a commit's wait for the standbys, and so show others what a failover may lose.
const (
	awaitsNoStandby = `wait_event IS DISTINCT FROM 'SyncRep'`
	awaitsLock      = `wait_event_type IN ('Lock', 'Timeout')` // or sleeps, as only a deferred check or trigger does for long
)

func backendIs(conn *pool.Conn, condition string) (is bool) {
	ctx, cancel := context.WithTimeout(conn.Primary.Context(), time.Second)
	defer cancel()
	err := conn.Primary.Pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_get_activity($1) WHERE `+condition+`)`, conn.PID).Scan(&is)
	return is && err == nil
}

func (tx *Tx) cancelOnlyIf(condition string) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.cancelIf = condition
}

// cancelEvery is longer than the queries that tidy up after an interruption take.
const cancelEvery = 250 * time.Millisecond

// chase repeats the cancel requests for as long as a pipeline runs, since a store drops one that comes before it has read
// its statement, or between two. The caller holds mu.
func (tx *Tx) chase() {
	if tx.chasing || len(tx.running) == 0 || tx.ctx.Err() == nil {
		return
	}
	tx.chasing = true
	ctx, waits := tx.ctx, tx.waits
	contain.AfterFunc(cancelEvery, func() {
		tx.mu.Lock()
		defer tx.mu.Unlock()
		if tx.ctx == ctx && tx.waits == waits {
			tx.cancelRunning()
		}
		tx.chasing = false
		tx.chase()
	})
}

// Interruption returns that cause, or nil.
func (tx *Tx) Interruption() error { return context.Cause(tx.ctx) }

// watch lets an interruption reach conn, until unwatch.
func (tx *Tx) watch(conn *pool.Conn) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.noteResting(conn, false)
	tx.running = append(tx.running, conn)
	tx.waits++
	tx.lendable = (tx.Queried || tx.ChangedSchema) && !tx.KeepsSnapshot() || tx.Isolation == RepeatableRead && tx.Frozen != nil
	tx.chase()
}

func (tx *Tx) unwatch(conn *pool.Conn) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.running = slices.DeleteFunc(tx.running, func(c *pool.Conn) bool { return c == conn })
	tx.unshield(conn)
	tx.withheld = tx.withheld && len(tx.running) > 0
	tx.noteResting(conn, conn.TxStatus == 'T' && conn.Lost() == nil)
}

// QueueOwed queues queries that the client has been answered for. Cancel requests wait until the last that is Shielded has run.
func (tx *Tx) QueueOwed(p *Participant, queries []wire.Query) {
	conn, last := p.conn, -1
	for i := range queries {
		if queries[i].Shielded {
			last, p.nested = i, true
		}
	}
	for i := range queries {
		if conn.QueueSilent(&queries[i]); i != last {
			continue
		}
		tx.mu.Lock()
		tx.shielded = append(tx.shielded, conn)
		tx.mu.Unlock()
		conn.QueueReport(func() {
			tx.mu.Lock()
			defer tx.mu.Unlock()
			if tx.unshield(conn); tx.withheld {
				tx.withheld = false
				tx.cancelRunning()
			}
		})
	}
}

func (tx *Tx) unshield(conn *pool.Conn) {
	tx.shielded = slices.DeleteFunc(tx.shielded, func(c *pool.Conn) bool { return c == conn })
}

// Register shows the transaction to Watch, under an id that no other of the process has, until Close.
func (tx *Tx) Register(id uint32) {
	tx.id = id
	tx.cluster.registered.Store(id, tx)
}

// Close follows the last transaction.
func (tx *Tx) Close() {
	tx.cluster.registered.CompareAndDelete(tx.id, tx)
	tx.Interrupt(context.Canceled)
}

// Watch starts to interrupt the transactions that are in a deadlock between stores, or that wait for a store which is down.
func (c *Cluster) Watch(coordinators *rpc.Client) {
	contain.Keep(c.life, func() { c.watchDeadlocks(coordinators) })
	contain.Keep(c.life, c.watchOutages)
	contain.Keep(c.life, c.watchReach)
}

func (c *Cluster) transactions(yield func(*Tx) bool) {
	c.registered.Range(func(_, tx any) bool { return yield(tx.(*Tx)) }) //nolint:forcetypeassert // the map holds nothing else
}
