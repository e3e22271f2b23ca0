package router_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/testkit/clustertest"
)

func TestAGroupWaitsInItsOwnLine(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 1, Routers: 1, Edit: func(c *config.Cluster) { c.Pool.Size = 2 }})
	first, second, third, bystander := c.Connect(0), c.Connect(0), c.Connect(0), c.Connect(0)
	runAll(t, first, `CREATE TABLE busy (id int PRIMARY KEY)`, `CREATE TABLE quiet (id int PRIMARY KEY)`)
	c.Run("group", "create", "busy", "--owner", "o", "--tables", "busy")
	awaitWaiters := func(n int) {
		require.Eventually(t, func() bool {
			page, err := http.Get("http://" + c.Config.Routers[0].HTTP + "/debug/pprof/goroutine?debug=2") //nolint:noctx // the test's own router
			if err != nil {
				return false
			}
			defer page.Body.Close()
			stacks, _ := io.ReadAll(page.Body)
			return strings.Count(string(stacks), "pool.(*slots).take(") == n
		}, time.Minute, 5*time.Millisecond)
	}
	runAll(t, first, `BEGIN; TABLE busy`)
	runAll(t, second, `BEGIN; TABLE busy`)
	late := start(third, `BEGIN; TABLE busy`)
	awaitWaiters(1)
	other := start(bystander, `BEGIN; TABLE quiet`)
	awaitWaiters(2)
	runAll(t, first, `COMMIT`)
	require.NoError(t, <-other)
	require.Empty(t, late, "it came first, but its group has a connection")
	runAll(t, bystander, `COMMIT`)
	require.NoError(t, <-late)
}
