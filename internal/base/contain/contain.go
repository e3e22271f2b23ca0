// Package contain keeps a panic on one client's input from ending a process that serves many.
//
// It is for jobs that publish their result whole, or whose half-done work ends with their session. A goroutine that changes shared
// state step by step, as the queue of hot rows and a batch do, must not use it. There the end of the process is what keeps answers right.
package contain

import (
	"errors"
	"log/slog"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// ErrPanic is the error of a job that has panicked. The log has the rest.
var ErrPanic = errors.New("cleave has met a fault of its own")

// Call returns a job's error, or ErrPanic.
func Call(job func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			slog.Error("a job failed", "panic", p, "stack", string(debug.Stack()))
			err = ErrPanic
		}
	}()
	return job()
}

// Go starts a job whose outcome nobody waits for.
func Go(job func()) {
	go Call(func() error { job(); return nil }) //nolint:errcheck // Call has logged it
}

// Group is an errgroup.Group for the parts of one job. A panic in a part is the job's, since the part has shared its state.
type Group struct {
	parts    errgroup.Group
	panicked atomic.Bool
}

// Go starts a part.
func (g *Group) Go(part func() error) {
	g.parts.Go(func() error {
		err := Call(part)
		if errors.Is(err, ErrPanic) {
			g.panicked.Store(true)
		}
		return err
	})
}

// Wait returns the first error once all parts have ended. If one has panicked, it panics too.
func (g *Group) Wait() error {
	err := g.parts.Wait()
	if g.panicked.Load() {
		panic(ErrPanic)
	}
	return err
}
