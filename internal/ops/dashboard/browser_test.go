package dashboard_test

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func browser(ctx context.Context, t *testing.T, more ...string) *exec.Cmd {
	t.Helper()
	program, err := exec.LookPath("chromium")
	if err != nil {
		pgtest.Lacks(t, "chromium is not installed")
	}
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--no-proxy-server", "--user-data-dir=" + t.TempDir(),
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium does not start as root otherwise
	}
	return exec.CommandContext(ctx, program, append(args, more...)...)
}

// render returns the page's document once its script has run.
func render(t *testing.T, url string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	page, err := browser(ctx, t, "--virtual-time-budget=900", "--dump-dom", url).Output()
	require.NoError(t, err)
	return string(page)
}

// contend keeps several transactions on one counter row until stop is called.
func contend(t *testing.T, c *clustertest.Cluster) (stop func()) {
	t.Helper()
	for _, sql := range []string{`CREATE TABLE stock (id int PRIMARY KEY, n int)`, `INSERT INTO stock VALUES (42, 0)`} {
		_, err := c.Connect(0).Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for range 4 {
		conn := c.Connect(0)
		clients.Go(func() {
			for ctx.Err() == nil {
				for _, sql := range []string{`BEGIN`, `UPDATE stock SET n = n + 1 WHERE id = 42`, `COMMIT`} {
					_, _ = conn.Exec(ctx, sql)
					time.Sleep(5 * time.Millisecond)
				}
			}
		})
	}
	return func() { cancel(); clients.Wait() }
}

func TestTheDashboardInABrowser(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{AllControl: true})
	_, err := c.Connect(0).Exec(t.Context(), `CREATE TABLE customers (id int PRIMARY KEY);
		CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customers)`)
	require.NoError(t, err)
	c.Run("group", "create", "sales", "--owner", "<b>team</b>", "--tables", "orders")
	c.Run("move", "sales", "--to", "orders")
	c.Run("flip", "sales")
	url := "http://" + c.Config.Control[0].HTTP + "/"

	page := render(t, url)
	for _, want := range []string{">healthy<", ">flipped<", "orders → shared", "sales (copy)", ">1 key<", ">flip sales<", "&lt;b&gt;team"} {
		require.Contains(t, page, want)
	}
	require.Equal(t, 5, strings.Count(page, `class="plot"`))

	stop := contend(t, c)
	plotted := regexp.MustCompile(`(?s)aria-label="Hot keys".*<path d="M.*>public\.stock 42: [1-9]`)
	advised := regexp.MustCompile(`<code[^>]*>UPDATE stock SET n = n \+ \? .*>batched<`)
	require.Eventually(t, func() bool {
		page = render(t, url)
		return plotted.MatchString(page) && advised.MatchString(page)
	}, clustertest.Timeout, time.Millisecond)
	stop()

	refused := c.Connect(0)
	require.Eventually(t, func() bool {
		_, _ = refused.Exec(t.Context(), `WITH c AS (DELETE FROM customers RETURNING id) DELETE FROM orders`)
		page = render(t, url)
		return strings.Contains(page, "clients get SQLSTATE 0A000")
	}, clustertest.Timeout, time.Millisecond)
	require.Contains(t, page, "DELETE FROM orders</li>")
	require.Contains(t, page, "cleave reverse sales")
	require.NotContains(t, page, ">healthy<")

	c.Kill("orders-1")
	require.Eventually(t, func() bool { // the store has a primary until its lease runs out
		page = render(t, url)
		return strings.Contains(page, `class="store bad"`)
	}, clustertest.Timeout, time.Millisecond)
	require.Contains(t, page, "<li>orders-1: not running</li>")
	shows := func(all ...string) {
		t.Helper()
		require.Eventually(t, func() bool {
			page = render(t, url)
			return !slices.ContainsFunc(all, func(want string) bool { return !strings.Contains(page, want) })
		}, clustertest.Timeout, time.Millisecond, all)
	}
	shows("group sales is unavailable", ">sales (unavailable)<")
	c.Kill("shared-1")
	shows("as last known", ">sales (unavailable)<", "Unknown: the first store does not answer", "<li>store shared has no primary, with 1 of its 1 nodes down</li>")
	c.Kill("control-2")
	c.Kill("control-3")
	shows("group sales is unavailable", `"Last stall">unknown<`, "Unavailable: most control members are down")
}
