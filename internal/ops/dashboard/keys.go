package dashboard

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"

	"cleave/internal/base/config"
	"cleave/internal/serve"
)

// keysKept is how many rows a sample keeps, so that a plotted row stays in it while others overtake it.
const keysKept = 16

// hottestKeys returns, for the most contended counter rows, how many updates a second found another transaction on
// them. It adds up the counts of the routers that answer.
func hottestKeys(ctx context.Context, c *config.Cluster) map[string]int {
	ctx, cancel := context.WithTimeout(ctx, sampleEvery/2)
	defer cancel()
	totals := map[string]int{}
	for _, page := range serve.AskRouters(ctx, c, serve.HotRowsPage) {
		var rows map[string]int
		_ = json.Unmarshal(page, &rows)
		for row, n := range rows {
			totals[row] += n
		}
	}
	rows := slices.SortedFunc(maps.Keys(totals), func(a, b string) int { return cmp.Or(totals[b]-totals[a], cmp.Compare(a, b)) })
	for _, row := range rows[min(len(rows), keysKept):] {
		delete(totals, row)
	}
	return totals
}
