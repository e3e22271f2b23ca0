package e2e

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func mustExec(t *testing.T, conn *pgx.Conn, sql string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	_, err := conn.Exec(ctx, sql)
	require.NoError(t, err, sql)
}

// startCounters starts two routers and a store for each name. Each name is also a table in the first store, with one
// row. All but the first are groups that follow to the store of their name.
func startCounters(t *testing.T, names ...string) *clustertest.Cluster {
	t.Helper()
	c := clustertest.Start(t, clustertest.Options{Stores: names, Routers: 2})
	conn := c.Connect(0)
	for _, name := range names {
		mustExec(t, conn, "CREATE TABLE "+name+" (id int PRIMARY KEY, n int NOT NULL); INSERT INTO "+name+" VALUES (1, 0)")
	}
	for _, name := range names[1:] {
		c.Run("group", "create", name, "--owner", "team", "--tables", name)
		c.Run("move", name, "--to", name)
	}
	return c
}

// send puts a statement on the wire, where a paused router finds it the moment it wakes. It returns a function that
// waits for the first value of the answer.
func send(t *testing.T, conn *pgx.Conn, sql string) func() (string, error) {
	t.Helper()
	pending := conn.PgConn().Exec(t.Context(), sql)
	return func() (string, error) {
		results, err := pending.ReadAll()
		if err != nil {
			return "", err
		}
		return string(results[0].Rows[0][0]), nil
	}
}

func TestRouterPausedAcrossCutovers(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		commands []string
		owner    string
	}{
		"flip":              {[]string{"flip"}, "moving"},
		"flip and reversal": {[]string{"flip", "reverse"}, "shared"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCounters(t, "shared", "moving")
			reader, writer, open, awake := c.Connect(0), c.Connect(0), c.Connect(0), c.Connect(1)
			mustExec(t, open, "BEGIN; SELECT n FROM moving")
			mustExec(t, writer, "UPDATE moving SET n = 0")

			c.Pause("router-1")
			read := send(t, reader, "SELECT n % 100 FROM moving")
			write := send(t, writer, "UPDATE moving SET n = n + 100 RETURNING n % 100")
			lateWrite := send(t, open, "UPDATE moving SET n = n + 1000 RETURNING n % 100; COMMIT")
			want := 0
			for _, command := range story.commands {
				c.Run(command, "moving")
				mustExec(t, awake, "UPDATE moving SET n = n + 1")
				want++
			}
			c.Resume("router-1")

			for _, answer := range []func() (string, error){read, write} {
				got, err := answer()
				require.NoError(t, err)
				assert.Equal(t, strconv.Itoa(want), got, "the woken router must see the writes made while it slept")
			}
			if got, err := lateWrite(); err == nil {
				assert.Equal(t, strconv.Itoa(want), got)
				want += 1000
			} else {
				assert.Equal(t, sqlstate.Retry, sqlstate.Of(err), err)
			}
			want += 100
			assert.Equal(t, want, queryInt(t, awake, "SELECT n FROM moving"))
			assert.Equal(t, want, queryInt(t, pgtest.Connect(t, c.StoreDSN(story.owner)), "SELECT n FROM moving"))
			c.Run("verify", "moving")
		})
	}
}

func TestRouterLostAtEachStepOfACommit(t *testing.T) {
	t.Parallel()
	tables := []string{"shared", "second", "third"}
	for _, action := range []clustertest.Action{clustertest.Kill, clustertest.Pause} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			c := startCounters(t, tables...)
			for _, name := range tables[1:] {
				c.Run("flip", name)
			}
			for _, point := range []string{"preparing", "prepared"} {
				loseRouterInCommit(t, c, tables, "commit/"+point, action, 0)
			}
			for _, point := range []string{"decided", "part-committed", "committed"} {
				loseRouterInCommit(t, c, tables, "commit/"+point, action, 1)
			}
		})
	}
}

// loseRouterInCommit adds one to every table through a router that stops at the point. While it is gone, the other
// router must see all tables at the wanted value and be able to lock them. Its return must change nothing.
func loseRouterInCommit(t *testing.T, c *clustertest.Cluster, tables []string, point string, action clustertest.Action, want int) {
	t.Log(point)
	victim, other := c.Connect(0), c.Connect(1)
	mustExec(t, victim, "BEGIN")
	for _, table := range tables {
		mustExec(t, other, "UPDATE "+table+" SET n = 0")
		mustExec(t, victim, "UPDATE "+table+" SET n = n + 1")
	}
	trap := c.Arm(point, action)
	commit := victim.PgConn().Exec(t.Context(), "COMMIT")
	require.Equal(t, "router-1", trap.Wait())

	requireAll := func() {
		for _, table := range tables {
			require.Equal(t, want, queryInt(t, other, "SELECT n FROM "+table), table)
		}
	}
	requireAll()
	for _, table := range tables {
		mustExec(t, other, "UPDATE "+table+" SET n = n")
	}
	requireAll()

	c.Heal()
	switch err := commit.Close(); {
	case action == clustertest.Kill:
		require.Error(t, err)
	case want == 1:
		require.NoError(t, err)
	default:
		require.Contains(t, []string{sqlstate.Retry, sqlstate.OutcomeUnknown}, sqlstate.Of(err), err)
	}
	requireAll()
	for _, store := range tables {
		conn := pgtest.Connect(t, c.StoreDSN(store))
		require.Eventually(t, func() bool {
			var left int
			return conn.QueryRow(t.Context(), "SELECT count(*) FROM pg_prepared_xacts").Scan(&left) == nil && left == 0
		}, clustertest.Timeout, 20*time.Millisecond, "a prepared transaction is left in %s", store)
	}
}
