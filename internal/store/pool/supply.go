package pool

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	searchDepth = 16 // idle connections looked at for one with the right settings
	// maxDials keeps a rush of clients from burying a store in new backends, each slow until its caches are warm.
	maxDials = 8
)

// supply has a pool's free connections. Whoever finds none has one opened, and takes the first that comes: that one,
// or one that is given back meanwhile.
type supply struct {
	mu      sync.Mutex
	idle    []*Conn      // the most recently used last
	waiting []chan *Conn // nil asks a waiter to try again
	dials   int
}

func (s *supply) get(ctx context.Context, settings *Settings, dial func() (*Conn, error)) (c *Conn, err error) {
	for c == nil && err == nil {
		s.mu.Lock()
		if c = s.pop(settings); c != nil {
			s.mu.Unlock()
			break
		}
		mine, failed := make(chan *Conn, 1), make(chan error, 1)
		if s.waiting = append(s.waiting, mine); s.dials < min(len(s.waiting), maxDials) {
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
	if last := len(s.waiting) - 1; s.dials <= last && s.dials < maxDials {
		s.waiting[last] <- nil
		s.waiting = s.waiting[:last]
	}
}

func (s *supply) leave(mine chan *Conn) {
	s.mu.Lock()
	s.waiting = slices.DeleteFunc(s.waiting, func(other chan *Conn) bool { return other == mine })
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
	if len(s.waiting) > 0 {
		s.waiting[0] <- c
		s.waiting = s.waiting[1:]
		return
	}
	c.idleSince = time.Now()
	s.idle = append(s.idle, c)
}

func (s *supply) pop(settings *Settings) *Conn {
	best := len(s.idle) - 1
	if best < 0 {
		return nil
	}
	for i := best; i >= max(0, len(s.idle)-searchDepth); i-- {
		if settings.equal(s.idle[i].settings) {
			best = i
			break
		}
	}
	c := s.idle[best]
	s.idle = slices.Delete(s.idle, best, best+1)
	return c
}

func (s *supply) closeIdle(all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.idle) > 0 && (all || time.Since(s.idle[0].idleSince) > maxIdle) {
		s.idle[0].Close()
		s.idle = slices.Delete(s.idle, 0, 1)
	}
}
