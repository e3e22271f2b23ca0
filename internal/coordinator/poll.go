package coordinator

import (
	"context"
	"time"

	"cleave/internal/store"
)

// restPerPoll is how many times longer the poller rests than it works, so that a large catalog is read less often.
const restPerPoll = 50

// ddlPoller notices schema changes in a store that has no event triggers yet.
type ddlPoller struct{ next time.Time }

func (p *ddlPoller) step(ctx context.Context, g *store.Grant) error {
	start := time.Now()
	if g.State.Watched || start.Before(p.next) {
		return nil
	}
	_, err := g.Pool.Exec(ctx, `SELECT cleave.poll_ddl()`)
	p.next = time.Now().Add(min(restPerPoll*time.Since(start), 5*time.Second))
	return err
}
