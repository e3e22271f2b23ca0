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
type ByStore[T any] []T

// NewByStore has room for every store.
func NewByStore[T any](s *Session) ByStore[T] { return make(ByStore[T], len(s.Stores.All())) }

// Of returns a participant's entry.
func (b ByStore[T]) Of(p *txn.Participant) *T { return &b[p.Store.Index] }

// Forget clears it.
func (b ByStore[T]) Forget(p *txn.Participant) { clear(b[p.Store.Index:][:1]) }
