package fence

import (
	"context"
	"time"

	"cleave/internal/base/sleep"
)

// A step that drops plans has each busy backend make its own again, and leaves a backlog. A store hardly shows one such step, but
// several in a row add up. See journal/unfelt-splits.md.
const (
	restPerBackend = 8 * time.Millisecond
	longestRest    = 250 * time.Millisecond
)

// Rest lets the clients of a store get over such a step. An idle store needs no rest.
func Rest(ctx context.Context, db DB) {
	var busy int64
	_ = db.QueryRow(ctx, `SELECT count(*) FROM pg_stat_activity
		WHERE backend_type = 'client backend' AND application_name !~ '^cleave( |$)' AND state_change > now() - interval '100 ms'`).Scan(&busy) // the next step meets any error again
	sleep.For(ctx, min(time.Duration(busy)*restPerBackend, longestRest))
}
