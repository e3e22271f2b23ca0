// Package clients runs unmodified drivers, ORMs and tools through moves, flips and reversals.
package clients

import (
	"context"
	"flag"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/pgbin"
	"cleave/internal/testkit/clustertest"
)

var all = flag.Bool("all", false, "run every client, and not only the quick ones")

func slow(t *testing.T) {
	t.Helper()
	if !*all {
		t.Skip("make clients runs this")
	}
}

// threeStores starts a cluster whose first store is "shared".
func threeStores(t *testing.T) *clustertest.Cluster {
	t.Helper()
	t.Parallel()
	return clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "b", "c"}})
}

// A stage is the commands that take the groups b and c from one state to the next.
type stage struct {
	name     string
	commands []string
}

var stages = []stage{
	{"following", []string{"move b --to b", "move c --to c"}},
	{"flipped", []string{"flip b", "flip c"}},
	{"reversed", []string{"reverse b", "verify b"}},
	{"finished", []string{"flip b", "verify b", "verify c", "finish b", "finish c"}},
}

func declare(c *clustertest.Cluster, tablesOfB, tablesOfC string) {
	c.Run("group", "create", "b", "--owner", "team", "--tables", tablesOfB)
	c.Run("group", "create", "c", "--owner", "team", "--tables", tablesOfC)
}

// command prepares a program that finds the database in libpq's environment variables. PostgreSQL's own programs are
// taken from the server's installation.
func command(ctx context.Context, t *testing.T, dsn string, args ...string) *exec.Cmd {
	t.Helper()
	u, err := url.Parse(dsn)
	require.NoError(t, err)
	password, _ := u.User.Password()
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	if args[0] == "psql" || args[0] == "pg_dump" {
		bin, err := pgbin.Find("")
		require.NoError(t, err)
		cmd = exec.CommandContext(ctx, bin.Command(ctx, args[0]).Path, args[1:]...) // as the test's own user
	}
	require.NoError(t, cmd.Err, "scripts/install-clients installs the clients")
	cmd.Dir = "testdata"
	cmd.Env = append(os.Environ(), "PGHOST="+u.Hostname(), "PGPORT="+u.Port(), "PGUSER="+u.User.Username(), "PGPASSWORD="+password,
		"PGDATABASE="+strings.TrimPrefix(u.Path, "/"), "PGTZ=UTC", "PYTHONDONTWRITEBYTECODE=1")
	return cmd
}

// run returns the output of a program that must succeed.
func run(t *testing.T, dsn string, args ...string) string {
	t.Helper()
	out, err := command(t.Context(), t, dsn, args...).CombinedOutput()
	require.NoError(t, err, "%s\n%s", args, out)
	return string(out)
}

func psql(t *testing.T, dsn string, args ...string) string {
	t.Helper()
	return run(t, dsn, append([]string{"psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1"}, args...)...)
}
