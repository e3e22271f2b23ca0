package router

import (
	"context"
	"crypto/subtle"
	"slices"
	"sync"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

var errCanceled = sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to user request")

// interrupts lets other goroutines stop a session's current statement.
//
// A cancel request goes to a store while mu is held, and the session takes mu before it uses that connection for
// anything else. So the request cannot hit a commit, or the connection's next user.
type interrupts struct {
	cancelKey [4]byte

	mu      sync.Mutex
	ctx     context.Context // ends the router's own waits; only the session's goroutine replaces it
	cancel  context.CancelCauseFunc
	running []*pool.Conn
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

// giveUpIfDown interrupts a statement that is tried again, once a store that it needs is down for longer than a failover,
// if its transaction holds connections to others. A lease outlasts its primary, so the statement may be past the check in
// owner by the time that it begins to wait. It returns what ends the watch.
func (s *session) giveUpIfDown(homes []*store.Store) (stop func()) {
	done := make(chan struct{})
	var watchers sync.WaitGroup
	for _, at := range homes {
		if slices.ContainsFunc(s.tx.parts, func(p *part) bool { return p.conn != nil && p.store != at }) {
			watchers.Go(func() {
				select {
				case <-at.Down():
					s.interrupt(sqlstate.Errorf(sqlstate.Retry, "store %s has no primary", at.Name))
				case <-done:
				}
			})
		}
	}
	return func() {
		close(done)
		watchers.Wait()
	}
}
