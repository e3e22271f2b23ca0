package txn

import (
	"slices"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A lease outlasts its primary, so a statement can pass the check in Locate and then wait for a dead store: in its pool,
// at its barrier, or to be tried again. If its transaction holds other stores' connections, it is interrupted.

const outageCheck = 250 * time.Millisecond

// NoteStatement says what the session is running, or with nil that it has finished.
func (tx *Tx) NoteStatement(plan *analyze.Plan) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.underWay = plan
}

func (c *Cluster) watchOutages() {
	for sleep.For(c.life, outageCheck) {
		for _, at := range c.stores.All() {
			select {
			case <-at.Down():
				for tx := range c.transactions {
					tx.giveUpOn(at)
				}
			default:
			}
		}
	}
}

// giveUpOn leaves alone a statement that has reached the store, whose fate is its connection's.
func (tx *Tx) giveUpOn(at *store.Store) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	if tx.underWay == nil || slices.ContainsFunc(tx.held, func(h holding) bool { return h.store == at.Name }) {
		return
	}
	v := tx.cluster.tracker.Latest()
	there := func(rel *catalog.Relation) bool { return v.Place(rel.Group).Store == at }
	if slices.ContainsFunc(slices.Concat(tx.underWay.Reads, tx.underWay.Writes, tx.underWay.Locks, tx.underWay.Sequences), there) {
		tx.cancel(sqlstate.Errorf(sqlstate.Retry, "store %s has no primary", at.Name))
	}
}
