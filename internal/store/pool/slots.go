package pool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A line that moves keeps its waiters, however long it is. One that stands still for this long may be waiting for one of them.
const maxStandstill = 10 * time.Second

var errBusy = errors.New("no slot came free")

// slots limits how many of a store's connections are lent at a time under one claim, to each role and to all together. A free slot goes to
// the line that has fewest. So one role's or group's overload is not another's.
type slots struct {
	perRole int
	all     *allClaims

	mu     sync.Mutex
	total  int // for all roles; 0 for no limit
	taken  int
	byRole map[*pool]int
	lines  map[claimant]*line
	queues []*line // those with waiters
}

// allClaims lets a claim go over its total while all together have lent less than this much.
type allClaims struct{ taken, ample atomic.Int64 }

type claimant struct {
	role  *pool
	group int
}

// line has one claimant's waiters, in order.
type line struct {
	claimant
	of      *slots
	taken   int
	waiting []place
	moved   time.Time // when the queue last began or had a turn
}

// place is closed when its waiter has a slot.
type place = chan struct{}

func newSlots(perRole int) *slots {
	return &slots{perRole: perRole, all: &allClaims{}, byRole: map[*pool]int{}, lines: map[claimant]*line{}}
}

// limit sets the total. A role by itself always has all of its own.
func (s *slots) limit(total int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total = max(total, s.perRole)
	s.serve()
}

// lent returns how many a role has, and whether it can have one more.
func (s *slots) lent(role *pool) (n int, room bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byRole[role], s.hasRoom(claimant{role: role})
}

// hasRoom is true for a role that has very few, since all the others may be waiting for its work.
func (s *slots) hasRoom(by claimant) bool {
	if by.group == onwardGroup && s.lines[by].taken >= s.perRole-s.perRole/4 {
		return false
	}
	n := s.byRole[by.role]
	return n <= s.perRole/16 || n < s.perRole && (s.total == 0 || s.taken < s.total || s.all.taken.Load() < s.all.ample.Load())
}

func (s *slots) take(ctx context.Context, by claimant) (*line, error) {
	s.mu.Lock()
	l := s.lines[by]
	if l == nil {
		l = &line{claimant: by, of: s}
		s.lines[by] = l
	}
	if s.serve(); s.hasRoom(by) {
		l.count(1)
		s.mu.Unlock()
		return l, nil
	}
	mine := l.join()
	s.mu.Unlock()
	for timeout := time.NewTimer(maxStandstill); ; {
		select {
		case <-mine:
			return l, nil
		case <-ctx.Done():
			l.leave(mine)
			return nil, context.Cause(ctx)
		case <-timeout.C:
		}
		left := maxStandstill - l.standstill()
		if left <= 0 {
			l.leave(mine)
			return nil, errBusy
		}
		timeout.Reset(left)
	}
}

func (l *line) standstill() time.Duration {
	l.of.mu.Lock()
	defer l.of.mu.Unlock()
	return time.Since(l.moved)
}

func (l *line) count(n int) {
	l.taken += n
	l.of.taken += n
	l.of.all.taken.Add(int64(n))
	l.of.byRole[l.role] += n
}

func (l *line) join() place {
	mine := make(place)
	if l.waiting = append(l.waiting, mine); len(l.waiting) == 1 {
		l.moved, l.of.queues = time.Now(), append(l.of.queues, l)
	}
	return mine
}

func (l *line) keep(waiting []place) {
	if l.waiting = waiting; len(waiting) == 0 {
		l.of.queues = slices.DeleteFunc(l.of.queues, func(other *line) bool { return other == l })
	}
}

func (l *line) leave(mine place) {
	l.of.mu.Lock()
	defer l.of.mu.Unlock()
	if i := slices.Index(l.waiting, mine); i >= 0 {
		l.keep(slices.Delete(l.waiting, i, i+1))
	} else {
		l.count(-1)
		l.of.serve()
	}
}

// give returns a slot.
func (l *line) give() {
	l.of.mu.Lock()
	defer l.of.mu.Unlock()
	l.count(-1)
	l.of.serve()
}

func (s *slots) serve() {
	for {
		var next *line
		for _, l := range s.queues {
			if s.hasRoom(l.claimant) && (next == nil || l.taken < next.taken || l.taken == next.taken && l.moved.Before(next.moved)) {
				next = l
			}
		}
		if next == nil {
			return
		}
		next.turn()
	}
}

func (l *line) turn() {
	l.count(1)
	close(l.waiting[0])
	l.moved = time.Now()
	l.keep(l.waiting[1:])
}
