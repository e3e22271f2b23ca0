package txn

import (
	"slices"

	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// AwaitsClient comes before the session waits for a message.
func (tx *Tx) AwaitsClient() { tx.exchanges.Add(1) }

// HeardClient follows that wait.
func (tx *Tx) HeardClient() { tx.exchanges.Add(1) }

// NoteFailed says whether the transaction has failed. It then does not go on, since its error may have undone what others wait for.
func (tx *Tx) NoteFailed(failed bool) { tx.failed.Store(failed) }

// AwaitsCleave says that the session waits for a connection to a store, or for work that the router does there for many. Nil ends that.
func (tx *Tx) AwaitsCleave(at *store.Store) { tx.waitsAt.Store(at) }

// Activity returns what tells another goroutine how the session has fared since it last asked. One that goes on has been waiting for its
// client or for cleave, or a store is working for it, so it is in no deadlock. A blocked one may be. Any other may be waiting out a fault.
// Jammed says whether all the router's connections may be with transactions that wait for this one.
func (tx *Tx) Activity(jammed func() bool) func() (goesOn, blocked bool) {
	last := tx.exchanges.Load()
	return func() (bool, bool) {
		before := last
		if last = tx.exchanges.Load(); last != before || last%2 == 1 {
			return !tx.failed.Load(), false
		}
		tx.mu.Lock()
		running := slices.Clone(tx.running)
		tx.mu.Unlock()
		some := func(condition string) bool {
			return slices.ContainsFunc(running, func(conn *pool.Conn) bool { return backendIs(conn, condition) })
		}
		if some(`wait_event_type = 'Lock'`) {
			return false, true
		}
		if at := tx.waitsAt.Load(); at != nil {
			return at.Last().Valid() && !jammed(), false
		}
		if some(`state = 'active' AND ` + awaitsNoStandby) {
			return true, false
		}
		return false, !slices.ContainsFunc(tx.cluster.stores.All(), func(at *store.Store) bool { return at.Last() != nil && at.Up() == nil })
	}
}
