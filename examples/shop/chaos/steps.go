package chaos

import (
	"context"
	"regexp"
	"strconv"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/serve"
)

var stepMetric = regexp.MustCompile(`(?m)^cleave_((?:hot_\w+_(?:total|count)|hot_batch_parts_sum|standby_reads_total)(?:\{.*\})?) (\S+)$`)

// countSteps adds up the metrics that show which ways the traffic took, until ctx ends. It misses a killed process's last second.
func countSteps(ctx context.Context, c *config.Cluster, members []config.Member) map[string]float64 {
	sums, last := map[string]float64{}, map[string]map[string]float64{}
	for sleep.For(ctx, watchEvery) {
		for _, m := range members {
			ctx, cancel := context.WithTimeout(ctx, watchEvery/4)
			page, err := serve.Get(ctx, c, m, "/metrics")
			if cancel(); err != nil {
				continue
			}
			now := map[string]float64{}
			for _, match := range stepMetric.FindAllStringSubmatch(string(page), -1) {
				name := match[1]
				now[name], _ = strconv.ParseFloat(match[2], 64)
				if sums[name] += now[name]; now[name] >= last[m.Name][name] {
					sums[name] -= last[m.Name][name]
				}
			}
			last[m.Name] = now
		}
	}
	return sums
}
