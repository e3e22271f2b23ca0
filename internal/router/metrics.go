package router

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	// Only a router registers it, since an alert takes its absence to mean that none runs.
	sessionsOpen = prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "cleave_router_clients", Help: "Clients that are connected.",
	})
	transactionSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "cleave_router_transaction_seconds", Help: "Time from a transaction's first statement to its commit.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 2, 18),
	}, []string{"kind"})
	singleStoreSeconds = transactionSeconds.WithLabelValues("single_store")
	crossStoreSeconds  = transactionSeconds.WithLabelValues("cross_store")
	deferredTotal      = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_hot_deferred_total", Help: "Statements deferred to their transaction's commit.",
	}, []string{"table"})
	slowTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_hot_slow_total", Help: "Statements that took a hot table's rows for themselves, by why they could not be deferred.",
	}, []string{"table", "reason"})
	hotWaiting = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "cleave_hot_waiting", Help: "Transactions that are waiting for the queue of a table's rows, or for their batch.",
	}, []string{"table"})
	errorsSent = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_router_errors_total", Help: "Errors sent to clients.",
	}, []string{"sqlstate"})
)
