// Package lazy has values that sessions share, and that the first to need one works out.
package lazy

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Value is a value that one session works out while the others wait. In a rush, all who did not would queue for the hot row.
type Value[T any] struct {
	Value atomic.Pointer[T]
	once  sync.Once
	turn  chan struct{}
}

// ErrNotMyTurn says that the caller should do without the value, or work it out for itself.
var ErrNotMyTurn = errors.New("another session is slow to work it out")

// Get returns the value, and calls work for it unless another session has.
func (l *Value[T]) Get(work func() (T, error)) (value T, err error) {
	if known := l.Value.Load(); known != nil {
		return *known, nil
	}
	l.once.Do(func() { l.turn = make(chan struct{}, 1) })
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-time.After(patience): // the other session may be waiting for a schema change that waits for this one
		return value, ErrNotMyTurn
	}
	if known := l.Value.Load(); known != nil {
		return *known, nil
	}
	if value, err = work(); err == nil {
		l.Value.Store(&value)
	}
	return value, err
}

// patience bounds the wait for another session.
const patience = 500 * time.Millisecond
