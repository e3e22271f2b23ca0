package dashboard

import (
	"bytes"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// The metrics that are plotted.
const (
	transactionsMetric = "cleave_router_transaction_seconds"
	errorsMetric       = "cleave_router_errors_total"
	ownErrorsMetric    = "cleave_router_own_errors_total"
	crossingsMetric    = "cleave_cross_commits_total"
	hotMetric          = "cleave_hot_deferred_total"
	stallsMetric       = "cleave_flip_stall_seconds"
	startMetric        = "process_start_time_seconds"
)

var plotted = []string{transactionsMetric, errorsMetric, ownErrorsMetric, crossingsMetric, hotMetric, stallsMetric}

// metricsPage leaves out the rest, which with hundreds of routers would keep a control member busy.
var metricsPage = "/metrics?" + url.Values{"name[]": append([]string{startMetric}, plotted...)}.Encode()

// sample is what the whole cluster did over one interval. Rates are per second.
type sample struct {
	Time         int64              `json:"time"`         // Unix milliseconds
	Transactions map[string]float64 `json:"transactions"` // by kind
	Errors       float64            `json:"errors"`
	OwnErrors    float64            `json:"own_errors"` // those that cleave caused
	P50          *float64           `json:"p50_ms"`     // null without transactions
	P99          *float64           `json:"p99_ms"`
	Stall        float64            `json:"stall_ms"`  // the mean of the stalls that ended in the interval
	Hot          map[string]float64 `json:"hot"`       // deferred updates, by table
	Keys         map[string]int     `json:"keys"`      // updates that met another, by table and key
	Crossings    map[string]float64 `json:"crossings"` // commits, by the two stores' names with a space between
}

// series is one number that only grows while its process runs.
type series struct {
	metric string
	labels string // the values, in the order of their names
	part   part
	bound  float64 // of a bucket
}

type part int

const (
	count part = iota // a counter, or a histogram's observations
	sum
	bucket
)

// reading is one member's metrics at one moment.
type reading struct {
	at      time.Time
	started float64
	values  map[series]float64
}

func parseReading(page []byte, at time.Time) reading {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(page))
	if err != nil {
		return reading{}
	}
	r := reading{at: at, values: map[series]float64{}}
	for _, m := range families[startMetric].GetMetric() {
		r.started = m.GetGauge().GetValue()
	}
	for _, name := range plotted {
		for _, m := range families[name].GetMetric() {
			r.put(name, m)
		}
	}
	return r
}

func (r reading) put(name string, m *dto.Metric) {
	var values []string
	for _, label := range m.GetLabel() {
		values = append(values, label.GetValue())
	}
	labels, h := strings.Join(values, " "), m.GetHistogram()
	if h == nil {
		r.values[series{name, labels, count, 0}] = m.GetCounter().GetValue()
		return
	}
	r.values[series{name, labels, count, 0}] = float64(h.GetSampleCount())
	r.values[series{name, labels, sum, 0}] = h.GetSampleSum()
	for _, b := range h.GetBucket() {
		r.values[series{name, labels, bucket, b.GetUpperBound()}] = float64(b.GetCumulativeCount())
	}
}

// change sums the members' rates of growth.
type change struct{ rates map[series]float64 }

func (c *change) add(before, now reading) {
	if before.values == nil {
		return
	}
	if before.started != now.started {
		before.values = nil // a new process counts from zero
	}
	if c.rates == nil {
		c.rates = map[series]float64{}
	}
	for s, value := range now.values {
		c.rates[s] += max(0, value-before.values[s]) / now.at.Sub(before.at).Seconds()
	}
}

func (c *change) sample(at time.Time) sample {
	out := sample{Time: at.UnixMilli(), Transactions: map[string]float64{}, Hot: map[string]float64{}, Crossings: map[string]float64{}}
	byLabels := map[string]map[string]float64{transactionsMetric: out.Transactions, hotMetric: out.Hot, crossingsMetric: out.Crossings}
	latency, stalls := map[float64]float64{}, map[part]float64{}
	for s, rate := range c.rates {
		switch {
		case s.metric == stallsMetric:
			stalls[s.part] += rate
		case s.metric == errorsMetric:
			out.Errors += rate
		case s.metric == ownErrorsMetric:
			out.OwnErrors += rate
		case s.part == bucket:
			latency[s.bound] += rate
		case s.part == count && rate > 0:
			byLabels[s.metric][s.labels] = rate
		}
	}
	if stalls[count] > 0 {
		out.Stall = 1000 * stalls[sum] / stalls[count]
	}
	out.P50, out.P99 = quantileMS(latency, 0.5), quantileMS(latency, 0.99)
	return out
}

// quantileMS interpolates within cumulative buckets of seconds, as Prometheus does.
func quantileMS(buckets map[float64]float64, q float64) *float64 {
	rank := q * buckets[math.Inf(1)]
	if rank == 0 {
		return nil
	}
	var lower, below float64
	for _, upper := range slices.Sorted(maps.Keys(buckets)) {
		if math.IsInf(upper, 1) {
			break
		}
		if buckets[upper] >= rank {
			return new(1000 * (lower + (upper-lower)*(rank-below)/(buckets[upper]-below)))
		}
		lower, below = upper, buckets[upper]
	}
	return new(1000 * lower)
}
