package deferral

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	deferredTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_hot_deferred_total", Help: "Statements deferred to their transaction's commit.",
	}, []string{"table"})
	slowTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_hot_slow_total", Help: "Statements that took a hot table's rows for themselves, by why they could not be deferred.",
	}, []string{"table", "reason"})
	guestsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_hot_guests_total", Help: "Those of the statements in cleave_hot_slow_total that had their rows between two batches, without waiting for open orders.",
	}, []string{"table"})
	hotWaiting = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "cleave_hot_waiting", Help: "Transactions that are waiting for the queue of a table's rows, or for their batch.",
	}, []string{"table"})
)

var jointTotal = promauto.NewCounter(prometheus.CounterOpts{
	Name: "cleave_hot_joint_rehearsals_total", Help: "Rehearsals that shared one execution with those of other transactions.",
})
