package status

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"cleave/internal/move/mover"
	"cleave/internal/router/failures"
)

func TestOnlyALastingAndSlowQueueIsAProblem(t *testing.T) {
	twoRouters := func(waiting, slow, batched int) hotReading {
		page := fmt.Appendf(nil, `# TYPE cleave_hot_waiting gauge
cleave_hot_waiting{table="public.stock"} %d
# TYPE cleave_hot_slow_total counter
cleave_hot_slow_total{reason="rare",table="public.stock"} 900
cleave_hot_slow_total{reason="savepoint",table="public.stock"} %d
# TYPE cleave_hot_deferred_total counter
cleave_hot_deferred_total{table="public.stock"} %d
`, waiting, slow, batched)
		return parseHotReading(map[string][]byte{"router-1": page, "router-2": page})
	}
	assert.Equal(t, []Queue{{Table: "public.stock", Waiting: 80, PerSecond: 100, Reason: "savepoint"}},
		queuesBetween(twoRouters(30, 0, 0), twoRouters(40, 50, 0), time.Second))
	assert.Equal(t, []Queue{{Table: "public.stock", Waiting: 16}}, queuesBetween(twoRouters(8, 5, 5), twoRouters(8, 5, 5), time.Second), "the row is held")
	assert.Empty(t, queuesBetween(twoRouters(40, 0, 0), twoRouters(40, 0, 3000), time.Second), "it moves quickly")
	assert.Empty(t, queuesBetween(twoRouters(40, 0, 0), twoRouters(1, 0, 0), time.Second), "it has passed")
	assert.Empty(t, queuesBetween(twoRouters(1, 0, 0), twoRouters(40, 0, 0), time.Second), "it has only begun")
}

func TestErrorsAreJudgedOverAllRouters(t *testing.T) {
	report := func(code string, perSecond float64, epoch int64, outage ...string) failures.Report {
		return failures.Report{CommitsPerSecond: 500, Failures: []failures.Failure{{
			Kind: failures.Kind{SQLState: code, Statement: "TABLE t"}, Message: "no", Application: "web", Outage: outage,
			PerSecond: perSecond, Count: 7, AgoSeconds: 40, Epochs: map[string]int64{"g": epoch},
		}}}
	}
	const reverse = "errors on group g have begun since its flip to store new; `cleave reverse g` puts it back in old"
	for name, c := range map[string]struct {
		reports            []failures.Report
		problems, warnings []string
	}{
		"a few retries": {reports: []failures.Report{report("40001", 4, 2), report("40001", 4, 2)}},
		"many retries": {
			reports:  []failures.Report{report("40001", 8, 2), report("40001", 8, 2)},
			problems: []string{"clients get SQLSTATE 40001, 16 a second, caused by cleave: no\nweb sends: TABLE t", reverse},
		},
		"one router saw it before the flip": {
			reports:  []failures.Report{report("0A000", 0.1, 2), report("0A000", 0, 1)},
			problems: []string{"clients get SQLSTATE 0A000, 0.1 a second, caused by cleave: no\nweb sends: TABLE t"},
		},
		"one router saw it before the reversal": {
			reports:  []failures.Report{report("0A000", 0.1, 2), report("0A000", 0, 0)},
			problems: []string{"clients get SQLSTATE 0A000, 0.1 a second, caused by cleave: no\nweb sends: TABLE t", reverse},
		},
		"a failover explains it": {
			reports:  []failures.Report{report("40001", 16, 1, "new")},
			problems: []string{"clients get SQLSTATE 40001, 16 a second, because of a failover or restart of store new\nweb sends: TABLE t"},
		},
		"a fault has passed": {reports: []failures.Report{report("57P02", 0, 2)}},
		"it has stopped": {
			reports:  []failures.Report{report("0A000", 0, 2)},
			warnings: []string{"a client last got SQLSTATE 0A000 40s ago, 7 in all, caused by cleave: no\nweb sends: TABLE t", reverse},
		},
	} {
		s := &Status{Groups: []mover.GroupStatus{{Name: "g", Phase: flippedPhase, Epoch: 2, Store: "new", Peer: "old"}}}
		s.addErrors(c.reports)
		problems, warnings := s.judgeErrors()
		assert.Equal(t, c.problems, problems, name)
		assert.Equal(t, c.warnings, warnings, name)
	}
}
