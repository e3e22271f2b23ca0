package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/pgbin"
)

// A machine that boots gives out process ids afresh, so the id in a lock file may now be another store's PostgreSQL.
func TestStartAfterARebootHasReusedTheProcessID(t *testing.T) {
	t.Parallel()
	lockFile := func(g *group) (path, pid, rest string) {
		path = filepath.Join(g.nodes[0].Dir, "data", "postmaster.pid")
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		pid, rest, _ = strings.Cut(string(text), "\n")
		return path, pid, rest
	}
	g, l := startGroup(t, 1, nil)
	neighbour, _ := startGroup(t, 1, nil)
	path, _, rest := lockFile(g)
	_, reused, _ := lockFile(neighbour)
	g.kill(0)
	require.NoError(t, os.WriteFile(path, []byte(reused+"\n"+rest), 0o600))
	g.start(0)
	g.healthy()
	l.flowing()
}

// A log in segments of another size would read as damaged, and the data would count as lost.
func TestDataWithOtherLogSegmentsIsRefused(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	g.start(0)
	g.healthy()
	require.NoError(t, g.end(0, syscall.SIGTERM))
	bin, err := pgbin.Find("")
	require.NoError(t, err)
	out, err := bin.Command(t.Context(), "pg_resetwal", "--force", "--wal-segsize=16", filepath.Join(g.nodes[0].Dir, "data")).CombinedOutput()
	require.NoError(t, err, "%s", out)
	g.start(0)
	g.await("the node to refuse its data", func() bool { return strings.Contains(g.status(0).Detail, "log segments of 16777216 bytes") })
}
