package router_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
)

// The bystander's session shows that the router has lived.
func TestAPanicOutsideAStatementEndsNoRouter(t *testing.T) {
	t.Parallel()
	c := splitCluster(t)
	c.Run("flip", "there")
	bystander := c.Connect(0).PgConn()
	ask := func(sql string) string {
		var answer string
		require.Eventually(t, func() bool { // a statement may give up on a commit that is still in doubt
			results, err := bystander.Exec(t.Context(), sql).ReadAll()
			if err == nil {
				answer = string(results[len(results)-1].Rows[0][0])
			}
			again := sqlstate.Of(err) == sqlstate.Retry
			if again {
				_, _ = bystander.Exec(t.Context(), `ROLLBACK`).ReadAll()
			}
			return !again
		}, clustertest.Timeout, 10*time.Millisecond)
		require.NotEmpty(t, answer, sql)
		return answer
	}

	for id, at := range []struct{ point, rows string }{
		{"commit/preparing", "0"}, {"commit/prepared", "0"}, {"commit/decided", "2"}, {"commit/part-committed", "2"}, {"commit/committed", "2"},
	} {
		c.Arm(at.point, clustertest.Panic)
		_, err := c.Connect(0).PgConn().Exec(t.Context(), fmt.Sprintf(`BEGIN; INSERT INTO here (id) VALUES (%d); INSERT INTO there (id) VALUES (%[1]d); COMMIT`, id)).ReadAll()
		require.Error(t, err, at.point)
		require.Contains(t, []string{"", sqlstate.OutcomeUnknown}, sqlstate.Of(err), at.point)
		require.Equal(t, at.rows, ask(fmt.Sprintf(`SELECT (SELECT count(*) FROM here WHERE id = %d) + (SELECT count(*) FROM there WHERE id = %[1]d)`, id)), at.point)
		// These wait for any participant that is still prepared.
		ask(fmt.Sprintf(`INSERT INTO here (id) VALUES (%d) ON CONFLICT DO NOTHING; INSERT INTO there (id) VALUES (%[1]d) ON CONFLICT DO NOTHING; SELECT 1`, id))
	}

	listener := c.Connect(0).PgConn()
	mustRun(t, listener, `LISTEN news`)
	c.Arm("notify/round", clustertest.Panic)
	ask(`NOTIFY news; SELECT 1`)
	var err error
	for err == nil {
		err = listener.WaitForNotification(t.Context())
	}
	require.Equal(t, sqlstate.SessionLost, sqlstate.Of(err))
	listener = c.Connect(0).PgConn()
	mustRun(t, listener, `LISTEN news`)
	ask(`NOTIFY news; SELECT 1`)
	require.NoError(t, listener.WaitForNotification(t.Context()))

	leaving := c.Connect(0).PgConn()
	mustRun(t, leaving, `BEGIN; UPDATE here SET v = 'lost'; UPDATE there SET here_id = 1`)
	c.Arm("session/closing", clustertest.Panic)
	require.NoError(t, leaving.Close(t.Context()))
	ask(`SELECT FROM here FOR UPDATE; SELECT FROM there FOR UPDATE; SELECT 1`)

	c.Arm("cut/closed", clustertest.Panic)
	require.Equal(t, "0", ask(`BEGIN; SELECT count(*) FROM here JOIN there USING (id) WHERE (v = 'lost' OR here_id = 1) AND random() < 2`))
	mustRun(t, bystander, `UPDATE there SET here_id = h.id FROM here h WHERE h.id = there.id; COMMIT`)
	c.Run("reverse", "there")
	require.Equal(t, 8, strings.Count(c.Dev.LogTail("router-1", 100000), "a job failed")-strings.Count(c.Dev.LogTail("router-1", 100000), `panic="cleave has met`))
}
