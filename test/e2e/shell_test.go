package e2e

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func TestPsqlAndCompletion(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	typed := func(words ...string) string { // with nothing added at the end
		cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), words...)
		cmd.Env = c.Environ()
		out, err := cmd.Output()
		require.NoError(t, err)
		return string(out)
	}
	typed("psql", "shared", "--", "-c", "CREATE ROLE admin SUPERUSER LOGIN PASSWORD 'secret'")
	mustExec(t, pgtest.Connect(t, "postgres://admin:secret@"+c.Config.Routers[0].Addr+"/"+c.Config.Database), `CREATE TABLE orders ()`)
	require.Equal(t, "orders\n", typed("psql", "orders", "--", "-Atc", "SELECT store FROM cleave.meta"))
	audit := c.Run("audit")
	require.Contains(t, audit, "psql shared")
	require.NotContains(t, audit, "secret")

	c.Run("group", "create", "sales", "--owner", "sales", "--tables", "orders")
	require.Equal(t, "sales\n:4\n", typed("__complete", "flip", ""))
	require.Equal(t, "shared\norders\n:4\n", typed("__complete", "move", "sales", "--to", ""))
	require.Equal(t, "shared\norders\n:4\n", typed("__complete", "switchover", ""))
}
