package clients

import (
	"bytes"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
)

// underLoad takes the groups through every stage while a program runs, and returns its output. Progress is a query
// whose answer keeps changing while the program works.
func underLoad(t *testing.T, c *clustertest.Cluster, stages []stage, progress string, args ...string) string {
	var out bytes.Buffer
	load := command(t.Context(), t, c.DSN(0), args...)
	load.Stdout, load.Stderr = &out, &out
	require.NoError(t, load.Start())
	ended := make(chan error, 1)
	go func() { ended <- load.Wait() }()
	observer := c.Connect(0)
	read := func() (value string) {
		require.NoError(t, observer.QueryRow(t.Context(), progress).Scan(&value))
		return value
	}
	keepsGoing := func() {
		deadline := time.Now().Add(clustertest.Timeout)
		for changes, last := 0, read(); changes < 20; {
			select {
			case err := <-ended:
				require.FailNow(t, "the load ended early", "%v\n%s", err, &out)
			case <-time.After(20 * time.Millisecond):
				require.True(t, time.Now().Before(deadline), "the load makes no progress")
			}
			if now := read(); now != last {
				changes, last = changes+1, now
			}
		}
	}
	for _, stage := range stages {
		for _, line := range stage.commands {
			keepsGoing()
			step, err := c.Dev.Command(t.Context(), strings.Fields(line)...) // a large copy outlasts Run's patience
			require.NoError(t, err)
			said, err := step.CombinedOutput()
			require.NoError(t, err, "%s\n%s", line, said)
			t.Log(time.Now().UTC().Format(time.TimeOnly), line, "has ended")
		}
	}
	keepsGoing()
	require.NoError(t, load.Process.Signal(os.Interrupt))
	t.Log("the load ended:", <-ended) // sysbench does not catch the signal
	return out.String()
}

func TestSysbench(t *testing.T) {
	slow(t)
	c := threeStores(t)
	u, err := url.Parse(c.DSN(0))
	require.NoError(t, err)
	password, _ := u.User.Password()
	sysbench := func(args ...string) []string {
		return append([]string{
			"sysbench", "oltp_read_write", "--db-driver=pgsql", "--tables=3", "--table-size=10000", "--rand-type=uniform",
			"--pgsql-host=" + u.Hostname(), "--pgsql-port=" + u.Port(), "--pgsql-user=" + u.User.Username(),
			"--pgsql-password=" + password, "--pgsql-db=" + c.Config.Database,
		}, args...)
	}
	run(t, c.DSN(0), sysbench("prepare")...)
	declare(c, "sbtest2", "sbtest3")
	out := underLoad(t, c, stages, `SELECT sum(k)::text FROM sbtest2`, sysbench("--threads=4", "--time=0", "run")...)
	require.NotContains(t, out, "FATAL")
	// Each transaction deletes a row and inserts it again.
	require.Equal(t, "30000\n", psql(t, c.DSN(0), "-At", "--command",
		`SELECT (SELECT count(*) FROM sbtest1) + (SELECT count(*) FROM sbtest2) + (SELECT count(*) FROM sbtest3)`))
	run(t, c.DSN(0), sysbench("cleanup")...)
}

func TestTPCC(t *testing.T) {
	slow(t)
	c := threeStores(t)
	u, err := url.Parse(c.DSN(0))
	require.NoError(t, err)
	password, _ := u.User.Password()
	tpcc := func(args ...string) []string {
		return append([]string{
			"go-tpc", "tpcc", "--driver=postgres", "--warehouses=1", "--threads=4", "--conn-params=sslmode=disable",
			"--host=" + u.Hostname(), "--port=" + u.Port(), "--user=" + u.User.Username(), "--password=" + password, "--db=" + c.Config.Database,
		}, args...)
	}
	run(t, c.DSN(0), tpcc("prepare", "--no-check")...)
	psql(t, c.DSN(0), "--command", "ANALYZE")
	declare(c, "orders,new_order,order_line", "stock,item")
	out := underLoad(t, c, stages, `SELECT sum(d_next_o_id)::text FROM district`, tpcc("run", "--time=1h")...)
	require.NotContains(t, out, "pq: ")

	violations := func(args ...string) string {
		return psql(t, c.DSN(0), append(args, "-Atq", "--file", "tpcc_conditions.sql")...)
	}
	require.Empty(t, violations())
	require.Equal(t, "4\n6\n", violations("--command", "BEGIN", "--command",
		"DELETE FROM order_line WHERE (ol_w_id, ol_d_id, ol_o_id, ol_number) = (1, 1, 1, 1)"), "a planted fault")
}
