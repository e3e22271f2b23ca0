package router

import (
	"crypto/subtle"

	"cleave/internal/pg/sqlstate"
)

var errCanceled = sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to user request")

func (r *Router) cancelSession(pid uint32, key []byte) {
	found, _ := r.sessions.Load(pid)
	if s, ok := found.(*session); ok && subtle.ConstantTimeCompare(s.cancelKey[:], key) == 1 {
		s.tx.Interrupt(errCanceled)
	}
}
