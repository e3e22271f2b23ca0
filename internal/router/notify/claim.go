package notify

import (
	"time"

	"cleave/internal/store"
)

// A notification has the id of the process that sent it, which serves one session after another. The hub tells their turns
// apart by hearing the store out before and after a commit.

// Claim has what a store's process commits from now on come from another id, until release. Both calls wait for the store.
func (h *Hub) Claim(s *store.Store, process, as uint32) (release func()) {
	h.mu.Lock()
	f := h.feeds[s]
	h.mu.Unlock()
	if f == nil {
		return func() {}
	}
	h.onceHeard(f, func() { f.senders[process] = as })
	return func() { h.onceHeard(f, func() { delete(f.senders, process) }) }
}

// onceHeard runs change under the lock, as soon as the feed has all that its store has committed so far.
func (h *Hub) onceHeard(f *feed, change func()) {
	done := make(chan struct{})
	h.mu.Lock()
	f.changes = append(f.changes, func() {
		change()
		close(done)
	})
	f.wake()
	h.mu.Unlock()
	select {
	case <-done:
	case <-f.lost:
	case <-time.After(patience):
	}
}
