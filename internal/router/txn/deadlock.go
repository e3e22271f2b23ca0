package txn

import (
	"cmp"
	"slices"
	"time"

	"cleave/internal/base/rpc"
	"cleave/internal/commit/deadlock"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// holdings is what the deadlock detector may know of a session. The mutex of interrupts guards it.
type holdings struct {
	held       []holding
	since      time.Time // when its transaction began
	waits      uint32    // counts its waits, to tell one from the next
	committing bool      // across stores; deferred constraints can wait for locks even then
	serial     int64     // of its prepared participants
}

type holding struct {
	store string
	conn  *pool.Conn
}

func (tx *Tx) noteHeld(at *store.Store, conn *pool.Conn) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.since = tx.Started
	if h := (holding{at.Name, conn}); !slices.Contains(tx.held, h) {
		tx.held = append(tx.held, h)
	}
}

// GiveBack releases a connection, which no cancel request of this session's can reach afterwards.
func (tx *Tx) GiveBack(conn *pool.Conn) {
	tx.mu.Lock()
	tx.held = slices.DeleteFunc(tx.held, func(h holding) bool { return h.conn == conn })
	tx.mu.Unlock()
	conn.Release()
}

// noteCommit says that a cross-store commit has begun, has prepared its participants under a serial, or is over.
func (tx *Tx) noteCommit(committing bool, serial int64) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.waits++
	tx.committing, tx.serial = committing, serial
}

// waitID names the session's present wait, if it could be part of a cycle that spans stores. The caller holds mu.
func (tx *Tx) waitID() (id uint64, ok bool) {
	return uint64(tx.id)<<32 | uint64(tx.waits), tx.committing || len(tx.running) > 0 && len(tx.held) > 1
}

// watchDeadlocks reports long waits to the coordinators until the router stops. It times them itself, so sessions
// read no clock.
func (c *Cluster) watchDeadlocks(coordinators *rpc.Client) {
	firstSeen := map[uint64]time.Time{}
	deadlock.Watch(c.life, coordinators, c.stores.RouterID(), func() (waits []deadlock.Wait) {
		now, before := time.Now(), firstSeen
		firstSeen = make(map[uint64]time.Time, len(before))
		for tx := range c.transactions {
			tx.mu.Lock()
			if id, ok := tx.waitID(); ok {
				if firstSeen[id] = cmp.Or(before[id], now); now.Sub(firstSeen[id]) >= deadlock.Suspicion {
					waits = append(waits, tx.describeWait(id))
				}
			}
			tx.mu.Unlock()
		}
		return waits
	}, c.abortWait)
}

func (tx *Tx) describeWait(id uint64) deadlock.Wait {
	w := deadlock.Wait{ID: id, Began: tx.since, Serial: tx.serial}
	for _, h := range tx.held {
		w.Backends = append(w.Backends, deadlock.Backend{Store: h.store, PID: h.conn.PID})
	}
	return w
}

// abortWait fails a victim. A cancel request may hit its PREPARE or COMMIT, which the committer allows for.
func (c *Cluster) abortWait(victim uint64) {
	value, _ := c.registered.Load(uint32(victim >> 32))
	tx, found := value.(*Tx)
	if !found {
		return
	}
	tx.mu.Lock()
	defer tx.mu.Unlock()
	if id, ok := tx.waitID(); !ok || id != victim {
		return
	}
	tx.cancel(deadlock.Error())
	for _, h := range tx.held {
		if tx.committing && backendIs(h.conn, awaitsNoStandby) || slices.Contains(tx.running, h.conn) {
			h.conn.Cancel()
		}
	}
}
