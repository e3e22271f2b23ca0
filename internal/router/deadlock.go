package router

import (
	"cmp"
	"slices"
	"time"

	"cleave/internal/commit/deadlock"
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

func (s *session) noteHeld(p *participant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.since = s.tx.started
	if h := (holding{p.store.Name, p.conn}); !slices.Contains(s.held, h) {
		s.held = append(s.held, h)
	}
}

// giveBack releases a connection, which no cancel request of this session's can reach afterwards.
func (s *session) giveBack(conn *pool.Conn) {
	s.mu.Lock()
	s.held = slices.DeleteFunc(s.held, func(h holding) bool { return h.conn == conn })
	s.mu.Unlock()
	conn.Release()
}

// noteCommit says that a cross-store commit has begun, has prepared its participants under a serial, or is over.
func (s *session) noteCommit(committing bool, serial int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waits++
	s.committing, s.serial = committing, serial
}

// waitID names the session's present wait, if it could be part of a cycle that spans stores. The caller holds mu.
func (s *session) waitID() (id uint64, ok bool) {
	return uint64(s.pid)<<32 | uint64(s.waits), s.committing || len(s.running) > 0 && len(s.held) > 1
}

// watchDeadlocks reports long waits to the coordinators until the router stops. It times them itself, so sessions
// read no clock.
func (r *Router) watchDeadlocks() {
	firstSeen := map[uint64]time.Time{}
	deadlock.Watch(r.life, r.coordinators, r.stores.RouterID(), func() (waits []deadlock.Wait) {
		now, before := time.Now(), firstSeen
		firstSeen = make(map[uint64]time.Time, len(before))
		for _, value := range r.sessions.Range {
			s := value.(*session) //nolint:forcetypeassert // the map holds nothing else
			s.mu.Lock()
			if id, ok := s.waitID(); ok {
				if firstSeen[id] = cmp.Or(before[id], now); now.Sub(firstSeen[id]) >= deadlock.Suspicion {
					waits = append(waits, s.describeWait(id))
				}
			}
			s.mu.Unlock()
		}
		return waits
	}, r.abortWait)
}

func (s *session) describeWait(id uint64) deadlock.Wait {
	w := deadlock.Wait{ID: id, Began: s.since, Serial: s.serial}
	for _, h := range s.held {
		w.Backends = append(w.Backends, deadlock.Backend{Store: h.store, PID: h.conn.PID})
	}
	return w
}

// abortWait fails a victim. A cancel request may hit its PREPARE or COMMIT, which the committer allows for.
func (r *Router) abortWait(victim uint64) {
	value, _ := r.sessions.Load(uint32(victim >> 32))
	s, found := value.(*session)
	if !found {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if id, ok := s.waitID(); !ok || id != victim {
		return
	}
	s.cancel(deadlock.Error())
	for _, h := range s.held {
		if s.committing || slices.Contains(s.running, h.conn) {
			h.conn.Cancel()
		}
	}
}
