package hot

import (
	"context"
	"slices"
	"sync"
	"time"
)

// room is what waiters want a place in. Its methods run under their lock.
type room interface {
	hasRoom() bool
	admit()
}

// recheckEvery is for the limits that lapse by themselves.
const recheckEvery = 250 * time.Millisecond

// waiters get their places in order of arrival.
type waiters struct {
	mu      sync.Mutex
	outside []chan struct{}
}

// await returns nil once the caller has been admitted. An urgent one does not wait.
func (w *waiters) await(ctx context.Context, r room, urgent bool) error {
	w.mu.Lock()
	if urgent || len(w.outside) == 0 && r.hasRoom() {
		defer w.mu.Unlock()
		r.admit()
		return nil
	}
	admitted := make(chan struct{})
	w.outside = append(w.outside, admitted)
	w.mu.Unlock()
	for {
		select {
		case <-admitted:
			return nil
		case <-time.After(recheckEvery):
			w.mu.Lock()
			w.serve(r)
			w.mu.Unlock()
		case <-ctx.Done():
			return w.giveUp(admitted, context.Cause(ctx))
		}
	}
}

// giveUp returns nil to one that has been admitted after all.
func (w *waiters) giveUp(admitted chan struct{}, why error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.Index(w.outside, admitted)
	if i < 0 {
		return nil
	}
	w.outside = slices.Delete(w.outside, i, i+1)
	return why
}

func (w *waiters) serve(r room) {
	for ; len(w.outside) > 0 && r.hasRoom(); w.outside = w.outside[1:] {
		r.admit()
		close(w.outside[0])
	}
}
