package node

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/node/election"
)

var (
	termGauge     = prometheus.NewGauge(prometheus.GaugeOpts{Name: "cleave_node_term", Help: "The term that the node is in."})
	primaryGauge  = prometheus.NewGauge(prometheus.GaugeOpts{Name: "cleave_node_primary", Help: "1 on a store's primary."})
	votingGauge   = prometheus.NewGauge(prometheus.GaugeOpts{Name: "cleave_node_voting", Help: "1 if the node has a vote."})
	positionGauge = prometheus.NewGauge(prometheus.GaugeOpts{Name: "cleave_node_wal_position_bytes", Help: "How far the node's log is flushed."})
	slowDiskGauge = prometheus.NewGauge(prometheus.GaugeOpts{Name: "cleave_node_slow_disk", Help: "1 if a flush of the node's log has taken over 50 ms in the last 3 s."})
	promotions    = promauto.NewCounter(prometheus.CounterOpts{Name: "cleave_node_promotions_total", Help: "Times that the node became the primary."})
	rebuilds      = promauto.NewCounterVec(prometheus.CounterOpts{Name: "cleave_node_rebuilds_total", Help: "Rewinds and clones begun."}, []string{"method"})
)

// serveGauges keeps the gauges from the other roles' processes, where a 0 would set off alerts.
var serveGauges = sync.OnceFunc(func() { prometheus.MustRegister(termGauge, primaryGauge, votingGauge, positionGauge, slowDiskGauge) })

func publishMetrics(r election.Report, slowDisk bool) {
	serveGauges()
	flag := map[bool]float64{true: 1}
	termGauge.Set(float64(r.Term))
	primaryGauge.Set(flag[r.Ready])
	votingGauge.Set(flag[r.Voter])
	slowDiskGauge.Set(flag[slowDisk])
	positionGauge.Set(float64(r.Reading.Position.LSN))
}
