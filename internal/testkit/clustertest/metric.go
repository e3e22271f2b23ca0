package clustertest

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"cleave/internal/serve"
)

// Metric adds up a member's series that match a selector such as `name` or `name{table="t"}`, whose labels are a regular
// expression. It fails the test if the member does not answer, or has no metric of that name.
func (c *Cluster) Metric(member, selector string) int {
	c.t.Helper()
	m, err := c.Config.Member("", member)
	require.NoError(c.t, err)
	page, err := serve.Get(c.t.Context(), c.Config, m, "/metrics")
	require.NoError(c.t, err)
	name, labels, selects := strings.Cut(selector, "{")
	name = strings.TrimSuffix(name, `\`)
	if !selects {
		labels = ".*}"
	}
	if !regexp.MustCompile(`(?m)^`+name+`[{ ]`).Match(page) && !declared(name) {
		require.FailNow(c.t, "no such metric", "%s has no metric %s", member, name)
	}
	var sum float64
	for _, match := range regexp.MustCompile(`(?m)^`+name+`(?:\{`+labels+`)? (\S+)$`).FindAllSubmatch(page, -1) {
		n, err := strconv.ParseFloat(string(match[len(match)-1]), 64)
		require.NoError(c.t, err)
		sum += n
	}
	return int(sum)
}

// declared says whether a package that the test links has the metric. One with labels is not served until it has a series.
func declared(name string) bool {
	probe := prometheus.NewGauge(prometheus.GaugeOpts{Name: name})
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.DefaultRegisterer.(prometheus.Collector)) //nolint:forcetypeassert // it is a Registry
	return registry.Register(probe) != nil
}
