// Package room shares a fixed number of bytes among those who wait for them in turn.
package room

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// ErrStuck ends a wait for bytes whose holders may themselves be waiting for the waiter.
var ErrStuck = errors.New("others have held the room for too long")

// Room is for shares of like size. One that is larger than the room waits until no other is at work.
type Room struct {
	Size int64
	UpTo int64 // the largest share, unless this is the last of its Rooms

	// A share that is older than a tenth of Patience is taken to be waiting for something else. So that it holds nobody up, it counts against Annex.
	Annex int64

	// A waiter is stuck if even with that it does not fit beside the shares that are older than Patience,
	// and none such has come back for as long. The others then pass it. With 0, none ever is.
	Patience time.Duration

	mu      sync.Mutex
	used    int64
	moved   time.Time // when an old share last came back
	held    map[*Share]struct{}
	waiting []*Share
}

// Rooms keep small shares from waiting behind large ones.
type Rooms []*Room

// Index returns the place of the room for a share.
func (all Rooms) Index(bytes int64) int {
	for i, r := range all {
		if bytes <= r.UpTo {
			return i
		}
	}
	return len(all) - 1
}

// For returns that room.
func (all Rooms) For(bytes int64) *Room { return all[all.Index(bytes)] }

// Share is some of a room's bytes.
type Share struct {
	room    *Room
	bytes   int64
	since   time.Time
	holder  *Holder
	granted chan struct{}
}

// Holder is one who may wait for others while it has shares.
type Holder struct {
	Awaited bool        // they may be waiting for it, so Take gives ErrStuck once it has waited for Patience and is stuck
	Busy    atomic.Bool // it is sure to go on, so its shares do not age
}

// Take waits for a share. The holder may be nil if the room has no Patience.
func (r *Room) Take(ctx context.Context, bytes int64, holder *Holder) (*Share, error) {
	s, began := &Share{room: r, holder: holder, bytes: min(bytes, r.Size+r.Annex/2), granted: make(chan struct{})}, time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = append(r.waiting, s)
	for r.admit(); s.since.IsZero(); r.admit() {
		err := context.Cause(ctx)
		if err == nil && holder != nil && holder.Awaited && time.Since(began) >= r.Patience && s.bytes > r.unstuck() {
			err = ErrStuck
		}
		if err != nil {
			r.waiting = slices.DeleteFunc(r.waiting, func(other *Share) bool { return other == s })
			r.admit()
			return nil, err
		}
		var again <-chan time.Time
		if r.Patience > 0 {
			again = time.After(r.Patience / 40)
		}
		r.mu.Unlock()
		select {
		case <-s.granted:
		case <-ctx.Done():
		case <-again:
		}
		r.mu.Lock()
	}
	return s, nil
}

// unstuck is how many bytes are free, or may be expected back.
func (r *Room) unstuck() int64 {
	if time.Since(r.moved) < r.Patience {
		return r.Size + r.Annex
	}
	return r.Size + r.Annex - r.olderThan(r.Patience)
}

// olderThan adds up those shares.
func (r *Room) olderThan(age time.Duration) (bytes int64) {
	if r.Patience == 0 {
		return 0
	}
	now := time.Now()
	for s := range r.held {
		if s.holder.Busy.Load() {
			s.since = now
		} else if now.Sub(s.since) > age {
			bytes += s.bytes
		}
	}
	return bytes
}

func (r *Room) admit() {
	if r.held == nil {
		r.held = map[*Share]struct{}{}
	}
	unstuck, blocked := sync.OnceValue(r.unstuck), false
	resting := sync.OnceValue(func() int64 { return r.olderThan(r.Patience / 10) })
	fits := func(s *Share) bool {
		total := r.used + s.bytes
		return total <= r.Size || total <= r.Size+r.Annex && (total-resting() <= r.Size || resting() == r.used)
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(s *Share) bool {
		if blocked || !fits(s) {
			blocked = blocked || s.bytes <= unstuck()
			return false
		}
		r.used, r.held[s], s.since = r.used+s.bytes, struct{}{}, time.Now()
		close(s.granted)
		return true
	})
}

// Release gives the bytes back. It may be called again, on nil, and from any goroutine.
func (s *Share) Release() {
	if s == nil {
		return
	}
	r := s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, held := r.held[s]; held {
		delete(r.held, s)
		if r.used -= s.bytes; time.Since(s.since) > r.Patience {
			r.moved = time.Now()
		}
		r.admit()
	}
}
