package e2e

import (
	"bytes"
	"os/exec"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/pgbin"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

var pgbenchProcessed = regexp.MustCompile(`actually processed: (\d+)`)

func pgbenchCommand(t *testing.T, c *clustertest.Cluster, args ...string) (*exec.Cmd, *bytes.Buffer) {
	t.Helper()
	bin, err := pgbin.Find("")
	require.NoError(t, err)
	var out bytes.Buffer
	cmd := bin.Command(t.Context(), "pgbench", args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = c.Environ(), &out, &out
	return cmd, &out
}

func queryInt(t *testing.T, conn *pgx.Conn, sql string) int {
	t.Helper()
	var n int
	require.NoError(t, conn.QueryRow(t.Context(), sql).Scan(&n), sql)
	return n
}

func TestPgbenchRunsThroughMovesAndFlips(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"simple", "prepared"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			pgbenchThroughMoves(t, protocol)
		})
	}
}

func pgbenchThroughMoves(t *testing.T, protocol string) {
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "accounts", "tills"}, Routers: 2})
	load, out := pgbenchCommand(t, c, "--initialize")
	require.NoError(t, load.Run(), out)

	run, out := pgbenchCommand(t, c, "--client=4", "--time=3600", "--protocol="+protocol)
	require.NoError(t, run.Start())
	ended := make(chan error, 1)
	go func() { ended <- run.Wait() }()
	observer := c.Connect(1)
	const countHistory = "SELECT count(*) FROM pgbench_history"
	keepsGoing := func() {
		deadline := time.Now().Add(clustertest.Timeout)
		for goal := queryInt(t, observer, countHistory) + 50; queryInt(t, observer, countHistory) < goal; {
			select {
			case err := <-ended:
				require.FailNow(t, "pgbench ended early", "%v\n%s", err, out)
			case <-time.After(20 * time.Millisecond):
				require.True(t, time.Now().Before(deadline), "pgbench makes no progress")
			}
		}
	}

	c.Run("group", "create", "accounts", "--owner", "bank", "--tables", "pgbench_accounts")
	c.Run("group", "create", "tills", "--owner", "bank", "--tables", "pgbench_tellers,pgbench_history")
	for _, step := range [][]string{
		{"move", "accounts", "--to", "accounts"}, {"flip", "accounts"},
		{"move", "tills", "--to", "tills"}, {"flip", "tills"},
		{"reverse", "accounts"}, {"reverse", "tills"}, {"flip", "tills"}, {"flip", "accounts"},
		{"verify", "accounts"}, {"verify", "tills"}, {"finish", "accounts"}, {"finish", "tills"},
	} {
		keepsGoing()
		c.Run(step...)
	}
	keepsGoing()
	require.NoError(t, run.Process.Signal(syscall.SIGALRM)) // how pgbench learns that its time is up
	require.NoError(t, <-ended, out)

	assert.Contains(t, out.String(), "number of failed transactions: 0 ")
	assert.Equal(t, pgbenchProcessed.FindStringSubmatch(out.String())[1], strconv.Itoa(queryInt(t, observer, countHistory)))
	moved := queryInt(t, observer, "SELECT sum(delta) FROM pgbench_history")
	for store, sum := range map[string]string{
		"accounts": "SELECT sum(abalance) FROM pgbench_accounts",
		"tills":    "SELECT sum(tbalance) FROM pgbench_tellers",
		"shared":   "SELECT sum(bbalance) FROM pgbench_branches",
	} {
		assert.Equal(t, moved, queryInt(t, observer, sum), "through a router: %s", sum)
		assert.Equal(t, moved, queryInt(t, pgtest.Connect(t, c.StoreDSN(store)), sum), "in the store %s", store)
	}

	again, out := pgbenchCommand(t, c, "--transactions=20") // begins with VACUUM and TRUNCATE
	require.NoError(t, again.Run(), out)
	assert.Equal(t, 20, queryInt(t, observer, countHistory))
}
