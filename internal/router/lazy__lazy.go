package router

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// lazy is a value that one session works out while the others wait. In a rush, all who did not would queue for the hot row.
type lazy[T any] struct {
	value atomic.Pointer[T]
	once  sync.Once
	turn  chan struct{}
}

var errNotMyTurn = errors.New("another session is slow to work it out")

func (l *lazy[T]) get(work func() (T, error)) (value T, err error) {
	if known := l.value.Load(); known != nil {
		return *known, nil
	}
	l.once.Do(func() { l.turn = make(chan struct{}, 1) })
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-time.After(patience): // the other session may be waiting for a schema change that waits for this one
		return value, errNotMyTurn
	}
	if known := l.value.Load(); known != nil {
		return *known, nil
	}
	if value, err = work(); err == nil {
		l.value.Store(&value)
	}
	return value, err
}

// patience bounds the wait for another session.
const patience = 500 * time.Millisecond
