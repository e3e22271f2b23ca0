package pool

import (
	"context"
	"slices"
	"sync"
	"time"
)

// supply has a pool's free connections. Whoever finds none has one opened, and takes the first that comes and suits
// it: that one, or one that is given back meanwhile.
type supply struct {
	maxDials int // keeps a rush of clients from burying a store in new backends, each slow until its caches are warm

	mu      sync.Mutex
	idle    []*Conn // the most recently used last
	waiting []waiter
	dials   int
}

type waiter struct {
	given  chan *Conn      // nil asks it to try again
	suits  func(*Conn) int // see Conn.suits
	urgent bool
}

// get serves an urgent waiter ahead of the others.
func (s *supply) get(ctx context.Context, urgent bool, suits func(*Conn) int, dial func() (*Conn, error)) (c *Conn, err error) {
	for c == nil && err == nil {
		s.mu.Lock()
		if c = s.pop(suits); c != nil {
			s.mu.Unlock()
			break
		}
		mine, failed := make(chan *Conn, 1), make(chan error, 1)
		place := len(s.waiting)
		if first := slices.IndexFunc(s.waiting, func(w waiter) bool { return !w.urgent }); urgent && first >= 0 {
			place = first
		}
		if s.waiting = slices.Insert(s.waiting, place, waiter{mine, suits, urgent}); s.dials < min(len(s.waiting), s.maxDials) {
			s.dials++
			go s.open(dial, failed)
		}
		s.mu.Unlock()
		select {
		case c = <-mine:
		case err = <-failed:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if err != nil {
			s.leave(mine)
		} else if c == nil && len(failed) > 0 {
			err = <-failed
		}
	}
	return c, err
}

func (s *supply) open(dial func() (*Conn, error), failed chan<- error) {
	if c, err := dial(); err != nil {
		failed <- err
	} else {
		s.put(c)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dials--
	s.rouse()
}

// rouse has the last waiter open a connection, if too few are on their way.
func (s *supply) rouse() {
	if last := len(s.waiting) - 1; s.dials <= last && s.dials < s.maxDials {
		s.waiting[last].given <- nil
		s.waiting = s.waiting[:last]
	}
}

func (s *supply) leave(mine chan *Conn) {
	s.mu.Lock()
	s.waiting = slices.DeleteFunc(s.waiting, func(other waiter) bool { return other.given == mine })
	s.rouse()
	s.mu.Unlock()
	if len(mine) > 0 {
		if c := <-mine; c != nil {
			s.put(c)
		}
	}
}

func (s *supply) put(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.waiting, func(w waiter) bool { return w.suits(c) > 0 }); i >= 0 {
		s.waiting[i].given <- c
		s.waiting = slices.Delete(s.waiting, i, i+1)
		return
	}
	c.idleSince = time.Now()
	s.idle = append(s.idle, c)
}

func (s *supply) pop(suits func(*Conn) int) *Conn {
	best, bestScore := -1, 0
	for i := len(s.idle) - 1; i >= 0 && bestScore < perfect; i-- {
		if score := suits(s.idle[i]); score > bestScore {
			best, bestScore = i, score
		}
	}
	if best < 0 {
		return nil
	}
	c := s.idle[best]
	s.idle = slices.Delete(s.idle, best, best+1)
	return c
}

func (s *supply) closeOldest() (found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found = len(s.idle) > 0; found {
		s.idle[0].Close()
		s.idle = slices.Delete(s.idle, 0, 1)
	}
	return found
}

func (s *supply) closeIdle(all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.idle) > 0 && (all || time.Since(s.idle[0].idleSince) > maxIdle) {
		s.idle[0].Close()
		s.idle = slices.Delete(s.idle, 0, 1)
	}
}
