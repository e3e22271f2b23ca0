package seed

import (
	"context"
	"errors"
	"sync"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

// Seeding takes seconds for a few hundred tables. A migration does not wait for that: the seeding is rolled back, and starts over.
const (
	ddlPatience  = time.Second
	mostRestarts = 20 // after that DDL waits, or it could keep a store from ever being seeded
)

var errGaveWay = errors.New("DDL is waiting")

const ddlWaitsSQL = `SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ShareLock' AND waitstart < clock_timestamp() - $1::interval
	AND classid::int8 << 32 | objid::int8 = hashtextextended('cleave ddl', 0))`

// giveWay is for work under WithoutDDL. Its context ends with errGaveWay once DDL has waited for ddlPatience, unless insist has
// been called. That must come before any commit, which could otherwise follow the DDL, and fails if it is too late.
func giveWay(ctx context.Context, first *store.Grant) (_ context.Context, insist func() error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var decided sync.Once
	go func() {
		for sleep.For(ctx, ddlPatience/10) {
			var waits bool
			if first.Pool.QueryRow(ctx, ddlWaitsSQL, ddlPatience).Scan(&waits) == nil && waits {
				decided.Do(func() { cancel(errGaveWay) })
			}
		}
	}()
	return ctx, func() error {
		decided.Do(func() {})
		return context.Cause(ctx)
	}
}
