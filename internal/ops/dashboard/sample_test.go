package dashboard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func page(second, started, fast, slow int) reading {
	return parseReading(fmt.Appendf(nil, `# TYPE process_start_time_seconds gauge
process_start_time_seconds %d
# TYPE cleave_router_transaction_seconds histogram
cleave_router_transaction_seconds_bucket{kind="cross_store",le="0.01"} %d
cleave_router_transaction_seconds_bucket{kind="cross_store",le="0.11"} %[3]d
cleave_router_transaction_seconds_bucket{kind="cross_store",le="+Inf"} %[3]d
cleave_router_transaction_seconds_sum{kind="cross_store"} 1
cleave_router_transaction_seconds_count{kind="cross_store"} %[3]d
# TYPE cleave_cross_commits_total counter
cleave_cross_commits_total{decider="orders",participant="billing"} %[3]d
`, started, fast, fast+slow), time.Unix(int64(second), 0))
}

func TestASampleSumsRoutersAndSurvivesARestart(t *testing.T) {
	var total change
	total.add(page(0, 1, 1000, 500), page(2, 1, 1080, 520))
	total.add(page(0, 1, 10, 0), page(2, 2, 100, 0)) // restarted
	total.add(reading{}, page(2, 1, 9000, 9000))     // seen for the first time
	s := total.sample(time.Now())
	require.Equal(t, map[string]float64{"cross_store": 100}, s.Transactions)
	require.Equal(t, map[string]float64{"orders billing": 100}, s.Crossings)
	require.InDelta(t, 10*50.0/90, *s.P50, 0.001)
	require.InDelta(t, 100, *s.P99, 0.001)
}

func TestAnIdleIntervalHasNoLatency(t *testing.T) {
	var total change
	total.add(page(0, 1, 5, 5), page(2, 1, 5, 5))
	require.Nil(t, total.sample(time.Now()).P99)
}
