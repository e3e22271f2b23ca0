package dashboard

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"cleave/internal/base/config"
	"cleave/internal/hot"
	"cleave/internal/serve"
)

// keysKept is how many rows a sample keeps, so that a plotted row stays in it while others overtake it.
const keysKept = 16

// hottestKeys returns, for the most contended counter rows, how many updates a second found another transaction on
// them. It adds up the counts of the routers that answer.
func hottestKeys(ctx context.Context, c *config.Cluster) map[string]int {
	ctx, cancel := context.WithTimeout(ctx, sampleEvery/2)
	defer cancel()
	routers := slices.DeleteFunc(c.Members(), func(m config.Member) bool { return m.Role != config.RoleRouter })
	counts := make([]map[string]int, len(routers))
	var asking sync.WaitGroup
	for i, m := range routers {
		asking.Go(func() {
			if page, err := serve.Get(ctx, c, m, hot.RowsPage); err == nil {
				_ = json.Unmarshal(page, &counts[i])
			}
		})
	}
	asking.Wait()
	totals := map[string]int{}
	for _, rows := range counts {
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
