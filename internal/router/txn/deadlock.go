package txn

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/base/rpc"
	"cleave/internal/commit/deadlock"
	"cleave/internal/pg/wire"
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

	lendable bool          // a query of the router's would not take a snapshot too early
	lent     chan struct{} // while awaitBackends uses its resting connections; closed when it has done
}

type holding struct {
	store   string
	conn    *pool.Conn
	resting bool // its last pipeline has been answered, and no other begun
}

// noteResting first waits until no connection is lent. The caller holds mu, which this may release for a while.
func (tx *Tx) noteResting(conn *pool.Conn, resting bool) {
	for lent := tx.lent; lent != nil; lent = tx.lent {
		tx.mu.Unlock()
		<-lent
		tx.mu.Lock()
	}
	for i := range tx.held {
		if tx.held[i].conn == conn {
			tx.held[i].resting = resting
		}
	}
}

// Claim comes before anything is queued on a connection that has not just been opened.
func (tx *Tx) Claim(conn *pool.Conn) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.noteResting(conn, false)
}

func (tx *Tx) noteHeld(at *store.Store, conn *pool.Conn) {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	tx.since = tx.Started
	if !slices.ContainsFunc(tx.held, func(h holding) bool { return h.conn == conn }) {
		tx.held = append(tx.held, holding{store: at.Name, conn: conn})
	}
}

// FirstHeld returns the connection that the transaction has had for longest, or nil.
func (tx *Tx) FirstHeld() *pool.Conn {
	tx.mu.Lock()
	defer tx.mu.Unlock()
	if len(tx.held) == 0 {
		return nil
	}
	return tx.held[0].conn
}

// GiveBack releases a connection, which no cancel request of this session's can reach afterwards.
func (tx *Tx) GiveBack(conn *pool.Conn) {
	tx.mu.Lock()
	tx.noteResting(conn, false)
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
	deadlock.Watch(c.life, coordinators, c.stores, func() (waits []deadlock.Wait) {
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
	}, c.obey)
}

func (tx *Tx) describeWait(id uint64) deadlock.Wait {
	w := deadlock.Wait{ID: id, Began: tx.since, Serial: tx.serial}
	for _, h := range tx.held {
		w.Backends = append(w.Backends, deadlock.Backend{Store: h.store, PID: h.conn.PID})
	}
	return w
}

func (c *Cluster) obey(v deadlock.Verdict) {
	value, _ := c.registered.Load(uint32(v.Wait >> 32))
	tx, found := value.(*Tx)
	if !found {
		return
	}
	tx.mu.Lock()
	defer tx.mu.Unlock()
	switch id, ok := tx.waitID(); {
	case !ok || id != v.Wait:
	case v.Victim:
		tx.victim = tx.victim || tx.ctx.Err() == nil
		tx.abortWait(deadlock.Error())
	case tx.lendable && !tx.committing && tx.lent == nil:
		tx.lent = make(chan struct{})
		go tx.awaitBackends(slices.Clone(tx.held), v.Await)
	}
}

// abortWait fails a victim. A cancel request may hit its PREPARE or COMMIT, which the committer allows for. The caller holds mu.
func (tx *Tx) abortWait(cause error) {
	tx.cancel(cause)
	for _, h := range tx.held {
		if tx.committing && backendIs(h.conn, awaitsNoStandby) || slices.Contains(tx.running, h.conn) {
			h.conn.Cancel()
		}
	}
}

// awaitBackends repeats in other stores the wait that the session is in, which cannot end before this has.
func (tx *Tx) awaitBackends(held []holding, backends []deadlock.Backend) {
	err := contain.Call(func() error { return tx.awaitOn(held, backends) })
	tx.mu.Lock()
	defer tx.mu.Unlock()
	if err != nil {
		tx.abortWait(err)
	}
	close(tx.lent)
	tx.lent = nil
}

func (tx *Tx) awaitOn(held []holding, backends []deadlock.Backend) (err error) {
	for _, b := range backends {
		for _, h := range held {
			if err == nil && h.resting && h.store == b.Store {
				ctx, cancel := context.WithTimeout(tx.cluster.life, store.HoldLimit)
				_, err = h.conn.Exec(ctx, wire.Text(`SELECT cleave.await_backend($1)`, strconv.Itoa(int(b.PID))))
				cancel()
				tx.session.Answered(h.conn)
			}
		}
	}
	return err
}
