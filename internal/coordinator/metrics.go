package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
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
