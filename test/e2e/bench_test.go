package e2e

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/examples/shop/bench"
	"cleave/internal/ops/dev"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// Two loopback addresses stand for two machines. The second side shows that the cluster can be used again.
func TestBenchOnAClusterOfSeveralHosts(t *testing.T) {
	cleave := func(args ...string) string {
		out, err := exec.Command(clustertest.Binary(t), args...).CombinedOutput()
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	base, release, err := dev.ReservePorts(40)
	require.NoError(t, err)
	t.Cleanup(release)
	file := filepath.Join(t.TempDir(), "hosts.yaml")
	cleave("dev", "layout", file, "--hosts=127.0.0.2,127.0.0.3", "--stores=shared,other", "--nodes=1", "--base-port", strconv.Itoa(base))
	join := func(args ...string) string {
		dir := pgtest.Dir(t)
		t.Cleanup(func() { cleave("dev", "down", "--delete", "--dir", dir) })
		return cleave(append([]string{"dev", "join", file, "--dir", dir}, args...)...)
	}
	assert.NotContains(t, join("--host=127.0.0.2"), "other-1")
	assert.Contains(t, join("--host=127.0.0.3", "--wait"), "other-1")

	var results []bench.Result
	out := runShop(t, "bench", "--json", "--plain", "--config", file, "--only=split,through", "--rate=30", "--orders=500", "--trial=200ms", "--pause=100ms")
	require.NoError(t, json.Unmarshal([]byte(out), &results))
	require.Len(t, results, 2)
	assert.Equal(t, bench.Through, results[1].Side)
	assert.Positive(t, results[1].Goodput)
	assert.Positive(t, results[1].Stall)
	assert.Zero(t, results[1].Failed)
}
