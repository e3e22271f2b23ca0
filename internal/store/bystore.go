package store

import (
	"sync"
	"sync/atomic"
)

// ByStore keeps a T for each store, which it makes when that is first asked for. It is safe for concurrent use.
type ByStore[T any] struct {
	// Init, if it is set, readies a new T.
	Init func(*Store, *T)

	growing sync.Mutex
	slots   atomic.Pointer[[]*T] // by Index
}

// Of returns a store's T.
func (b *ByStore[T]) Of(s *Store) *T {
	if slots := b.slots.Load(); slots != nil && s.Index < len(*slots) && (*slots)[s.Index] != nil {
		return (*slots)[s.Index]
	}
	return b.add(s)
}

func (b *ByStore[T]) add(s *Store) *T {
	b.growing.Lock()
	defer b.growing.Unlock()
	var slots []*T
	if old := b.slots.Load(); old != nil {
		slots = append(slots, *old...)
	}
	for len(slots) <= s.Index {
		slots = append(slots, nil)
	}
	if slots[s.Index] == nil {
		if slots[s.Index] = new(T); b.Init != nil {
			b.Init(s, slots[s.Index])
		}
	}
	b.slots.Store(&slots)
	return slots[s.Index]
}
