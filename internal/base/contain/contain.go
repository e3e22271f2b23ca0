// Package contain keeps a panic on one client's input from ending a process that serves many.
//
// A job that has panicked counts as one that has failed at an unknown point. So whoever waits for it must be told, its locks must be
// released by defer, and shared state that it changes step by step must be dropped.
package contain

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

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

// Runs says whether a job has returned.
func Runs(job func()) bool {
	return Call(func() error { job(); return nil }) == nil
}

// Go starts a job whose outcome nobody waits for.
func Go(job func()) {
	go Runs(job)
}

// AfterFunc is time.AfterFunc for such a job.
func AfterFunc(delay time.Duration, job func()) *time.Timer {
	return time.AfterFunc(delay, func() { Runs(job) })
}

// again spaces the tries of a loop whose panic keeps coming.
const again = 100 * time.Millisecond

// Keep starts a loop that can begin afresh at any point, and does so after a panic unless ctx has ended.
func Keep(ctx context.Context, loop func()) {
	go func() {
		for !Runs(loop) && ctx.Err() == nil {
			time.Sleep(again)
		}
	}()
}

// Tasks is a Group whose parts return nothing.
type Tasks struct{ group Group }

// Go starts a part.
func (t *Tasks) Go(part func()) { t.group.Go(func() error { part(); return nil }) }

// Wait returns once all parts have ended. If one has panicked, it panics too.
func (t *Tasks) Wait() { _ = t.group.Wait() }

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

// SetLimit bounds the parts that run at once.
func (g *Group) SetLimit(n int) { g.parts.SetLimit(n) }

// Wait returns the first error once all parts have ended. If one has panicked, it panics too.
func (g *Group) Wait() error {
	err := g.parts.Wait()
	if g.panicked.Load() {
		panic(ErrPanic)
	}
	return err
}
