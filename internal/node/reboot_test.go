package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
