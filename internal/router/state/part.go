package state

import (
	"cleave/internal/router/txn"
)

// Part is a mechanism that keeps state of its own for a session's transaction. No other package can see that state.
type Part interface {
	// dropped says that a participant's connection has gone, with all that was done on it.
	Dropped(*txn.Participant)
	// end follows the transaction, once its participants have been released.
	End(committed bool)
}

// ByStore is what a part knows of each of a transaction's participants.
type ByStore[T any] struct {
	first []T  // by Index
	later []*T // of the stores that have joined since the session began
}

// NewByStore has room for every store.
func NewByStore[T any](s *Session) ByStore[T] {
	return ByStore[T]{first: make([]T, len(s.Stores.All()))}
}

// Of returns a participant's entry.
func (b *ByStore[T]) Of(p *txn.Participant) *T {
	i := p.Store.Index
	if i < len(b.first) {
		return &b.first[i]
	}
	for i -= len(b.first); i >= len(b.later); {
		b.later = append(b.later, new(T))
	}
	return b.later[i]
}

// Forget clears it.
func (b *ByStore[T]) Forget(p *txn.Participant) { *b.Of(p) = *new(T) }

// All returns a copy of every entry.
func (b *ByStore[T]) All() []T {
	all := append([]T(nil), b.first...)
	for _, entry := range b.later {
		all = append(all, *entry)
	}
	return all
}

// Clear clears them.
func (b *ByStore[T]) Clear() {
	clear(b.first)
	for _, entry := range b.later {
		*entry = *new(T)
	}
}
