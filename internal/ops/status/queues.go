package status

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"cleave/internal/base/sleep"
	"cleave/internal/serve"
)

// A queue is a problem if it is this long at two readings, and a transaction spends this long in it.
const (
	longQueue    = 16
	longWait     = 100 * time.Millisecond
	readingsPart = 300 * time.Millisecond
)

// The routers' metrics of hot rows.
const (
	waitingMetric = "cleave_hot_waiting"
	slowMetric    = "cleave_hot_slow_total"
	batchedMetric = "cleave_hot_deferred_total"
)

var queuesPage = "/metrics?" + url.Values{"name[]": {waitingMetric, slowMetric, batchedMetric}}.Encode()

// Queue is the transactions that wait for one table's hot rows, over all routers.
type Queue struct {
	Table     string  `json:"table"`
	Waiting   int     `json:"waiting"`
	PerSecond float64 `json:"per_second"`       // updates that get through
	Reason    string  `json:"reason,omitempty"` // why most of those that are not batched are not
}

type hotSeries struct{ router, metric, table, reason string }

// hotReading is the routers' metrics at one moment.
type hotReading map[hotSeries]float64

func parseHotReading(pages map[string][]byte) hotReading {
	r := hotReading{}
	for router, page := range pages {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, _ := parser.TextToMetricFamilies(bytes.NewReader(page))
		for name, family := range families {
			for _, m := range family.GetMetric() {
				labels := map[string]string{}
				for _, l := range m.GetLabel() {
					labels[l.GetName()] = l.GetValue()
				}
				r[hotSeries{router, name, labels["table"], labels["reason"]}] += m.GetGauge().GetValue() + m.GetCounter().GetValue()
			}
		}
	}
	return r
}

// long returns the lengths of the long queues, by table.
func (r hotReading) long() map[string]int {
	waiting := map[string]int{}
	for s, n := range r {
		if s.metric == waitingMetric {
			waiting[s.table] += int(n)
		}
	}
	maps.DeleteFunc(waiting, func(_ string, n int) bool { return n < longQueue })
	return waiting
}

func (src Source) queues(ctx context.Context) []Queue {
	start := time.Now()
	before := parseHotReading(serve.AskRouters(ctx, src.Cluster, queuesPage))
	if len(before.long()) == 0 {
		return []Queue{}
	}
	sleep.For(ctx, readingsPart)
	elapsed := time.Since(start)
	return queuesBetween(before, parseHotReading(serve.AskRouters(ctx, src.Cluster, queuesPage)), elapsed)
}

func queuesBetween(before, now hotReading, elapsed time.Duration) []Queue {
	queues, lasting := []Queue{}, before.long()
	for table, waiting := range now.long() {
		q := Queue{Table: table, Waiting: waiting}
		reasons := map[string]float64{}
		for s, n := range now {
			if earlier, ok := before[s]; ok && s.table == table && s.metric != waitingMetric && n > earlier {
				q.PerSecond += (n - earlier) / elapsed.Seconds()
				reasons[s.reason] += n - earlier
			}
		}
		delete(reasons, "")
		for reason, n := range reasons {
			if n > reasons[q.Reason] {
				q.Reason = reason
			}
		}
		// By Little's law, the wait is the queue's length over its rate.
		if lasting[table] > 0 && float64(waiting) >= q.PerSecond*longWait.Seconds() {
			queues = append(queues, q)
		}
	}
	slices.SortFunc(queues, func(a, b Queue) int { return cmp.Or(b.Waiting-a.Waiting, cmp.Compare(a.Table, b.Table)) })
	return queues
}

func (q Queue) String() string {
	text := fmt.Sprintf("%d transactions queue for hot rows of %s, and %s a second get through", q.Waiting, q.Table, rate(q.PerSecond))
	if q.Reason != "" {
		text += "; they are not batched: " + q.Reason
	}
	return text
}
