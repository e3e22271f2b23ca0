package bench

import (
	"context"
	"slices"
	"time"

	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/examples/shop/traffic"
	"cleave/internal/base/sleep"
)

const (
	afterKill     = 10 * time.Second // that the shop goes on trading
	recoverWithin = 3 * time.Second  // of the failover

	// The sale has recovered once so many intervals in a row keep the p99.
	recoveryInterval = 500 * time.Millisecond
	calmIntervals    = 4
)

// killPrimary kills that of a store, and starts its node again when the shop has traded on.
func (b *bench) killPrimary(ctx context.Context, r *rig.Rig, sale *traffic.Generator) error {
	node, err := r.Primary(ctx, b.Kill)
	if err != nil {
		return err
	}
	defer sale.Mark(history.Loss, "kill", node.Name)()
	if err := r.KillTree(node.Name); err != nil {
		return err
	}
	sleep.For(ctx, afterKill)
	return r.Start(node.Name)
}

// recovery returns how long after the end of a loss's stall the checkouts kept their p99 again, or history.Never.
func recovery(record *history.Record, p99 time.Duration) time.Duration {
	i := slices.IndexFunc(record.Events, func(e history.Event) bool { return e.Kind == history.Loss })
	if i < 0 {
		return history.Never
	}
	failedOver := max(history.Stall(record.Waits(), record.Events[i]).End, record.Events[i].Start)
	calm := 0
	for _, m := range history.NewTimeline(recoveryInterval, record) {
		if calm++; m.Start+history.Time(recoveryInterval) <= failedOver || m.Checkouts.P99 > p99 || m.Checkouts.Goodput == 0 {
			calm = 0
		}
		if calm == calmIntervals {
			return max(m.Start.Sub(failedOver)-(calmIntervals-1)*recoveryInterval, 0)
		}
	}
	return history.Never
}
