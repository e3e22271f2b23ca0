package router

import (
	"context"
	"crypto/subtle"
	"slices"
	"sync"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/store/pool"
)

var errCanceled = sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to user request")

// interrupts lets other goroutines stop a session's current statement.
//
// A cancel request goes to a store while mu is held, and the session takes mu before it uses that connection for
// anything else. So the request cannot hit a commit, or the connection's next user.
type interrupts struct {
	cancelKey [4]byte

	mu       sync.Mutex
	ctx      context.Context // ends the router's own waits; only the session's goroutine replaces it
	cancel   context.CancelCauseFunc
	running  []*pool.Conn
	underWay *analyze.Plan // the present statement, if its transaction had a connection before it
	holdings
}

// rearm forgets an interruption that was meant for an earlier message.
func (in *interrupts) rearm(life context.Context) {
	if in.ctx == nil || in.ctx.Err() != nil {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.ctx, in.cancel = context.WithCancelCause(life)
	}
}

// interrupt makes the current statement fail with cause.
func (in *interrupts) interrupt(cause error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.cancel(cause)
	for _, conn := range in.running {
		conn.Cancel()
	}
}

func (in *interrupts) interruption() error { return context.Cause(in.ctx) }

// watch lets an interruption reach conn, until unwatch.
func (in *interrupts) watch(conn *pool.Conn) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.running = append(in.running, conn)
	in.waits++
}

func (in *interrupts) unwatch(conn *pool.Conn) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.running = slices.DeleteFunc(in.running, func(c *pool.Conn) bool { return c == conn })
}

func (r *Router) cancelSession(pid uint32, key []byte) {
	found, _ := r.sessions.Load(pid)
	if s, ok := found.(*session); ok && subtle.ConstantTimeCompare(s.cancelKey[:], key) == 1 {
		s.interrupt(errCanceled)
	}
}
