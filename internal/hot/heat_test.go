package hot

import (
	"net"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/base/rpc"
	"cleave/internal/base/secret"
)

// meet has some transactions update a row of stock at once.
func meet(h *Heat, row string, transactions int) {
	for others := range transactions {
		h.Meet("stock", row, others, int64(others+1))
	}
}

func TestWhatMakesATableHot(t *testing.T) {
	pairs := func(n int, gap time.Duration) func(*Heat) {
		return func(h *Heat) {
			for range n {
				time.Sleep(gap)
				meet(h, "row", 2)
			}
		}
	}
	for name, c := range map[string]struct {
		traffic func(*Heat)
		hot     bool
	}{
		"a crowd":                   {func(h *Heat) { meet(h, "row", crowdAt+1) }, true},
		"one short of a crowd":      {func(h *Heat) { meet(h, "row", crowdAt) }, false},
		"many meetings":             {pairs(hotAt, time.Millisecond), true},
		"too few meetings":          {pairs(hotAt-1, time.Millisecond), false},
		"meetings far apart":        {pairs(10*hotAt, time.Second/4), false},
		"a crowd on unnamed rows":   {func(h *Heat) { meet(h, "stock", hotAt) }, false},
		"a larger one on such rows": {func(h *Heat) { meet(h, "stock", hotAt+1) }, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := NewHeat(1)
			c.traffic(h)
			require.Equal(t, c.hot, h.Kindled.Load() > 0, name)
			require.False(t, h.Hot("orders"), name)
			time.Sleep(coolAfter - time.Millisecond)
			require.Equal(t, c.hot, h.Hot("stock"), name)
			time.Sleep(time.Millisecond)
			require.False(t, h.Hot("stock"), name)
		})
	}
}

func TestHeatGoesByTheShareOfTimeThatIsSpentWaiting(t *testing.T) {
	for name, c := range map[string]struct {
		routers, rows, oneIn int // of a router's 10,000 arrivals a second, one in so many finds another, on one of these rows
		hot                  bool
	}{
		"rare meetings on many rows":           {2, 20000, 300, false},
		"frequent ones":                        {2, 20000, 50, true},
		"rare ones at each of many routers":    {12, 20000, 300, true},
		"rare ones that are all on three rows": {2, 3, 300, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := NewHeat(c.routers)
			for n := 1; n <= 50000; n++ {
				if time.Sleep(time.Second / 10000); n%c.oneIn == 0 {
					h.Meet("stock", strconv.Itoa(n/c.oneIn%c.rows), 1, int64(n))
				}
			}
			require.Equal(t, c.hot, h.Kindled.Load() > 0, name)
		})
	}
}

func TestMeetingsAreThoseOfTheLastWholeSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHeat(1)
		meet(h, "row", 3)
		require.Empty(t, h.Rows())
		time.Sleep(time.Second)
		require.Equal(t, map[string]int{"row": 2}, h.Rows())
		time.Sleep(time.Second)
		require.Empty(t, h.Rows())
	})
}

func TestNewsDoesNotKeepATableHot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finder, other, coordinator := NewHeat(1), NewHeat(1), NewHeat(1)
		exchangeFor := func(d time.Duration) {
			for range d / newsEvery {
				for _, router := range []*Heat{finder, other} {
					report := router.report(false, nil)
					time.Sleep(newsEvery / 2) // what is passed back and forth would gain this much each time
					require.NoError(t, coordinator.hear(report))
					require.NoError(t, router.hear(coordinator.report(true, nil)))
				}
			}
		}
		meet(finder, "row", crowdAt+1)
		exchangeFor(3 * newsEvery)
		require.True(t, other.Hot("stock"))

		exchangeFor(coolAfter)
		require.False(t, finder.Hot("stock") || other.Hot("stock") || coordinator.Hot("stock"))
		require.Error(t, other.hear([]byte("{")))
	})
}

func TestRoutersShareNewsThroughACoordinator(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	cluster := &config.Cluster{Secret: secret.New(), Coordinators: []config.Process{{Name: "one", Addr: listener.Addr().String()}}}
	server := rpc.NewServer(cluster, func(string) bool { return true })
	NewHeat(1).Serve(server)
	go server.Serve(t.Context(), listener)
	finder, other := NewHeat(1), NewHeat(1)
	for _, router := range []*Heat{finder, other} {
		client := rpc.Open(cluster, cluster.StoreNames)
		t.Cleanup(client.Close)
		go router.Share(t.Context(), client)
	}
	require.Eventually(t, func() bool { meet(finder, "row", crowdAt+1); return other.Hot("stock") }, time.Minute, 10*time.Millisecond)
}

func TestADeferredUpdateIsNewsForAsLongAsItLasts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		here, there := NewHeat(1), NewHeat(1)
		exchange := func() {
			here.renewDeferring()
			require.NoError(t, there.hear(here.report(false, nil)))
		}
		exchange()
		require.False(t, there.HasDeferredWrites("bin"))

		here.Defer("bin")
		time.Sleep(2 * coolAfter)
		exchange()
		require.True(t, there.HasDeferredWrites("bin"))
		require.False(t, there.Hot("bin"))

		here.Undefer("bin")
		time.Sleep(coolAfter)
		exchange()
		require.False(t, there.HasDeferredWrites("bin"))
	})
}

func TestACoordinatorFindsACrowdThatNoRouterDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, coordinator := NewHeat(100), NewHeat(100)
		report := func(row byte) {
			require.NoError(t, coordinator.hear(router.report(false, map[string][][]byte{"stock": {{row}}})))
		}
		for row := range byte(100) {
			report(0x80 + row) // none is valid text
		}
		for range 100 { // one long transaction
			time.Sleep(newsEvery)
			report(1)
		}
		require.False(t, coordinator.Hot("stock"))

		for range crowdAt {
			report(1)
		}
		require.NoError(t, router.hear(coordinator.report(true, nil)))
		require.True(t, router.Hot("stock"))
	})
}
