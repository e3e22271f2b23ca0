package pool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/base/timing"
)

// A queue that has grown long although it moves is an overload. Waiting then only makes every answer late, so the excess is
// refused quickly until a slot is found free again. The queue that a stall leaves behind gets longer than any flip or failover to clear.
const (
	maxWait      = 10 * time.Second
	overloadWait = 700 * time.Millisecond
	sheddingWait = 25 * time.Millisecond
	stallGap     = 200 * time.Millisecond // between two turns
	shortQueue   = 32
)

var errBusy = errors.New("no slot came free")

// slots limits how many of a store's connections are lent at a time under one claim, to each role and to all together. A free slot goes to
// the line that has fewest. So one role's or group's overload is not another's.
type slots struct {
	perRole int
	sheds   bool // its waiters hold nothing yet, so refusing them wastes nothing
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
	of       *slots
	taken    int
	waiting  []*place
	moved    time.Time // when the queue last began or had a turn
	stalled  time.Time // when it last had one after a stall
	queued   time.Time // since when every caller has had to wait; zero if the last did not
	shedding bool
	blames   map[*line]time.Time // other stores' lines, and until when; see blame.go
}

type place struct {
	arrived time.Time
	ahead   int
	served  chan bool
}

func newSlots(perRole int, sheds bool) *slots {
	return &slots{perRole: perRole, sheds: sheds, all: &allClaims{}, byRole: map[*pool]int{}, lines: map[claimant]*line{}}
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
	return s.byRole[role], s.hasRoom(role)
}

// hasRoom is true for a role that has very few, since all the others may be waiting for its work.
func (s *slots) hasRoom(role *pool) bool {
	n := s.byRole[role]
	return n <= s.perRole/16 || n < s.perRole && (s.total == 0 || s.taken < s.total || s.all.taken.Load() < s.all.ample.Load())
}

func (s *slots) take(ctx context.Context, by claimant) (*line, error) {
	s.mu.Lock()
	l := s.lines[by]
	if l == nil {
		l = &line{claimant: by, of: s}
		s.lines[by] = l
	}
	if s.serve(); s.hasRoom(by.role) {
		l.queued, l.shedding = time.Time{}, false
		l.count(1)
		s.mu.Unlock()
		return l, nil
	}
	mine, limit := l.join(), maxWait
	if l.shedding {
		limit = sheddingWait
	}
	s.mu.Unlock()
	timeout := time.NewTimer(limit)
	defer timeout.Stop()
	select {
	case served := <-mine.served:
		if served {
			return l, nil
		}
		return nil, errBusy
	case <-ctx.Done():
		l.leave(mine)
		return nil, context.Cause(ctx)
	case <-timeout.C:
		l.leave(mine)
		return nil, errBusy
	}
}

func (l *line) count(n int) {
	l.taken += n
	l.of.taken += n
	l.of.all.taken.Add(int64(n))
	l.of.byRole[l.role] += n
}

func (l *line) join() *place {
	mine := &place{arrived: time.Now(), ahead: len(l.waiting), served: make(chan bool, 1)}
	if l.queued.IsZero() {
		l.queued = mine.arrived
	}
	if l.waiting = append(l.waiting, mine); mine.ahead == 0 {
		l.moved, l.of.queues = mine.arrived, append(l.of.queues, l)
	}
	return mine
}

func (l *line) keep(waiting []*place) {
	if l.waiting = waiting; len(waiting) == 0 {
		l.of.queues = slices.DeleteFunc(l.of.queues, func(other *line) bool { return other == l })
	}
}

func (l *line) leave(mine *place) {
	l.of.mu.Lock()
	defer l.of.mu.Unlock()
	if i := slices.Index(l.waiting, mine); i >= 0 {
		l.keep(slices.Delete(l.waiting, i, i+1))
	} else if <-mine.served {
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
			if s.hasRoom(l.role) && (next == nil || l.taken < next.taken || l.taken == next.taken && l.moved.Before(next.moved)) {
				next = l
			}
		}
		if next == nil {
			return
		}
		next.turn(time.Now())
	}
}

func (l *line) turn(now time.Time) {
	first, rest := l.waiting[0], l.waiting[1:]
	l.count(1)
	first.served <- true
	if now.Sub(l.moved) > stallGap {
		l.stalled = now
	}
	l.moved = now
	flowing := first.ahead >= max(l.of.perRole, shortQueue) && now.Sub(l.stalled) > timing.OverloadAfter
	if l.of.sheds && !l.shedding && now.Sub(first.arrived) > overloadWait && (flowing || now.Sub(l.queued) > timing.OverloadAfter+overloadWait) {
		l.shedding = true
		for ; len(rest) > shortQueue; rest = rest[:len(rest)-1] {
			rest[len(rest)-1].served <- false
		}
	}
	l.keep(rest)
}
