package batch

import (
	"context"
	"slices"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/commit/xact"
)

// A router gives up on a coordinator that has been silent for most of a second, and asks the decider how its commits have ended. But what their
// updates returned is known to that coordinator alone, which may only have been short of processor time. So it keeps those outcomes for a while.

const (
	recallMethod = "hot/recall/1"
	recallWait   = 800 * time.Millisecond // which the silence leaves of a client's 2 s
)

// kept is the outcomes of one commit.
type kept struct {
	done     chan struct{}
	outcomes []Result
}

// keep comes before a request is queued, and returns what follows its answer.
func (s *Service) keep(c *call) (answered func()) {
	if c.Deferred == nil || !slices.ContainsFunc(c.Deferred.Steps, func(step Step) bool { return step.Told == Nothing }) {
		return func() {}
	}
	k := &kept{done: make(chan struct{})}
	s.kept.Add(c.Deferred.ID.String(), k)
	return func() {
		select {
		case <-c.done:
			k.outcomes = c.reply.Outcomes
		default: // the queue has stopped
		}
		close(k.done)
	}
}

func (s *Service) recall(ctx context.Context, id []byte) ([]byte, error) {
	k, ok := s.kept.Get(string(id))
	if !ok {
		return nil, nil
	}
	select {
	case <-k.done:
		return encode(k.outcomes), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Recall returns the Outcomes of a commit whose reply was lost, or nil if no coordinator soon has them.
func (c *Client) Recall(id xact.ID) (outcomes []Result) {
	ctx, cancel := context.WithTimeout(c.own.Stores.Context(), recallWait)
	defer cancel()
	for {
		for _, peer := range c.coordinators.Peers() {
			if text, err := peer.Call(ctx, recallMethod, []byte(id.String())); err == nil && decoding.Unmarshal(text, &outcomes) == nil {
				return outcomes
			}
		}
		if !sleep.For(ctx, reachEvery) {
			return nil
		}
	}
}
