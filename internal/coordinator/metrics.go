package coordinator

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/sleep"
)

var (
	writableGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "cleave_store_writable", Help: "1 if this coordinator has just made a replicated write in the store.",
	}, []string{"store"})
	movingGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "cleave_store_moving_groups", Help: "Groups that are moving to or from the store, or are reversible.",
	}, []string{"store"})
	inDoubt = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "cleave_in_doubt_transactions", Help: "Transactions that have been prepared for over half a second.",
	}, []string{"store"})
	settledTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_settled_parts_total", Help: "Prepared participants that this coordinator has finished for their routers.",
	}, []string{"store", "outcome"})
	reapedTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_reaped_backends_total", Help: "Connections of silent routers that were ended because they held others up.",
	}, []string{"store"})
	droppedTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_dropped_decisions_total", Help: "Decisions that were dropped because no store can need them.",
	}, []string{"store"})
)

// gaugeStores tells what no node does of an external store, and no mover does while none runs.
func (c *Coordinator) gaugeStores(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		for _, s := range c.stores.All() {
			var writable, moving float64
			g := s.Last()
			if s.Up() != nil {
				writable = 1
			}
			for i := 0; g != nil && i < len(g.State.Authority); i++ {
				if g.State.Authority[i].Peer != "" {
					moving++
				}
			}
			writableGauge.WithLabelValues(s.Name).Set(writable)
			movingGauge.WithLabelValues(s.Name).Set(moving)
		}
	}
}
