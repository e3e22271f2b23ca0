package coordinator

import (
	"context"
	"time"

	"cleave/internal/store"
)

// restPerPoll is how many times longer the poller rests than it works, so that a large catalog is read less often.
const restPerPoll = 50

// ddlPoller notices schema changes in a store that has no event triggers yet, or that were made with those off.
type ddlPoller struct{ next time.Time }

func (p *ddlPoller) step(ctx context.Context, g *store.Grant) error {
	start := time.Now()
	if start.Before(p.next) {
		return nil
	}
	poll, least, most := `SELECT cleave.poll_ddl() FROM cleave.meta WHERE first`, time.Duration(0), 5*time.Second
	if g.State.Watched {
		poll, least, most = `SELECT cleave.note_traces('{}', '{}', NULL) WHERE cleave.is_split()`, 2*time.Second, time.Minute
	}
	_, err := g.Pool.Exec(ctx, poll)
	p.next = time.Now().Add(min(max(restPerPoll*time.Since(start), least), most))
	return err
}
