package router

import (
	"cleave/internal/router/txn"
)

// part is a mechanism that keeps state of its own for a session's transaction. No other package can see that state.
type part interface {
	// dropped says that a participant's connection has gone, with all that was done on it.
	dropped(*txn.Participant)
	// end follows the transaction, once its participants have been released.
	end(committed bool)
}

// byStore is what a part knows of each of a transaction's participants.
type byStore[T any] []T

// newByStore has room for every store.
func newByStore[T any](s *sessionState) byStore[T] { return make(byStore[T], len(s.stores.All())) }

// of returns a participant's entry.
func (b byStore[T]) of(p *txn.Participant) *T { return &b[p.Store.Index] }

// forget clears it.
func (b byStore[T]) forget(p *txn.Participant) { clear(b[p.Store.Index:][:1]) }
