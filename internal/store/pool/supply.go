package pool

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"cleave/internal/store"
)

// supply has a pool's free connections. Whoever finds none has one opened, and takes the first that comes and suits
// it: that one, or one that is given back meanwhile.
type supply struct {
	maxDials int // keeps a rush of clients from burying a store in new backends, each slow until its caches are warm
	pace     store.LoginPace
	users    func() int // those who have a connection or wait for one

	mu      sync.Mutex
	idle    []*Conn // the most recently used last
	waiting []waiter
	dials   int

	dialed, returned time.Time   // when a connection last was
	reminder         *time.Timer // is set while waiters wait for the pace
}

// A new backend costs its store as much as a few hundred short transactions. After a stall, a login for each that has waited would
// slow all of them, and so call for more logins. So while connections keep coming back, a pool grows at a slow pace.
const (
	growEvery   = 50 * time.Millisecond
	turnover    = 10 * time.Millisecond  // if none has come back for this long, it opens one after another
	tooFewAfter = 250 * time.Millisecond // and after such a wait, as many at once as it may
)

// mayDial says whether a further connection is to be opened now for those who wait. If it is to be later, it sees to that.
func (s *supply) mayDial() bool {
	if s.dials >= min(len(s.waiting), s.maxDials) {
		return false
	}
	now, since := time.Now(), slices.MinFunc(s.waiting, func(a, b waiter) int { return a.since.Compare(b.since) }).since
	due := s.dials == 0 && (now.Sub(s.dialed) >= growEvery || now.Sub(s.returned) >= turnover) || now.Sub(since) >= tooFewAfter
	first := s.waiting[0]                                                                                                                // the oldest that is urgent, if any is
	if due && (s.pace.Allows(since, false) || s.pace.Allows(first.since, first.urgent) || s.dials == 0 && s.users() <= len(s.waiting)) { // or none can come back
		return true
	}
	s.remind()
	return false
}

func (s *supply) remind() {
	if s.reminder == nil {
		s.reminder = time.AfterFunc(turnover, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.reminder = nil
			s.rouse()
		})
	}
}

type waiter struct {
	given  chan *Conn      // nil asks it to try again
	suits  func(*Conn) int // see Conn.suits
	urgent bool
	since  time.Time
}

// get serves an urgent waiter ahead of the others.
func (s *supply) get(ctx context.Context, urgent bool, suits func(*Conn) int, dial func() (*Conn, error)) (c *Conn, err error) {
	for since := (time.Time{}); c == nil && err == nil; {
		s.mu.Lock()
		if c = s.pop(suits); c != nil {
			s.mu.Unlock()
			break
		}
		mine, failed := make(chan *Conn, 1), make(chan error, 1)
		since = cmp.Or(since, time.Now())
		place := len(s.waiting)
		if first := slices.IndexFunc(s.waiting, func(w waiter) bool { return !w.urgent }); urgent && first >= 0 {
			place = first
		}
		if s.waiting = slices.Insert(s.waiting, place, waiter{mine, suits, urgent, since}); s.mayDial() {
			s.dials, s.dialed = s.dials+1, time.Now()
			go s.open(dial, s.pace.Begin(), failed)
			s.remind()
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

func (s *supply) open(dial func() (*Conn, error), dialed func(ok bool), failed chan<- error) {
	c, err := dial()
	if dialed(err == nil); err != nil {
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
	if last := len(s.waiting) - 1; s.mayDial() {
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
	s.offer(c)
}

// takeBack is put for a connection that has been used.
func (s *supply) takeBack(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.offer(c) {
		s.returned = time.Now()
	}
}

// offer says whether a waiter has taken the connection.
func (s *supply) offer(c *Conn) bool {
	if i := slices.IndexFunc(s.waiting, func(w waiter) bool { return w.suits(c) > 0 }); i >= 0 {
		s.waiting[i].given <- c
		s.waiting = slices.Delete(s.waiting, i, i+1)
		return true
	}
	c.idleSince = time.Now()
	s.idle = append(s.idle, c)
	return false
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
