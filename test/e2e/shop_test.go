package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/examples/shop/chaos"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// runShop builds the shop and runs one of its commands that start a cluster.
func runShop(t *testing.T, args ...string) string {
	t.Helper()
	shop := filepath.Join(t.TempDir(), "shop")
	out, err := exec.Command("go", "build", "-o", shop, "cleave/cmd/shop").CombinedOutput()
	require.NoError(t, err, "%s", out)
	var progress strings.Builder
	cmd := exec.CommandContext(t.Context(), shop, append(args, "--cleave", clustertest.Binary(t))...)
	cmd.Stderr = &progress
	out, err = cmd.Output()
	require.NoError(t, err, "%s\n%s", out, &progress)
	return string(out)
}

func TestDemo(t *testing.T) {
	assert.Contains(t, runShop(t, "demo", "--rate=50", "--pause=1s"), "Every promise held.")
}

// Five routers are enough to have their leases extended by a coordinator.
func TestPeakDay(t *testing.T) {
	assert.Contains(t, runShop(t, "peak", "--rate=300", "--tables=12", "--moves=1", "--routers=5"), "finish orders")
}

// Each kind of fault that can take a primary away does so once. Partitions and full disks need root.
func TestChaos(t *testing.T) {
	faults := withRoot(t, []string{"kill", "pause", "old-disk", "empty-disk"}, "isolate", "partition", "full-disk")
	report := runRounds(t, "primary", faults, "--plain")
	assert.Positive(t, report.Commands["flip"].Done)
	assert.Positive(t, report.MidFlip)
	for _, f := range report.Verdict {
		assert.Positive(t, f.Checks, f.Promise)
	}
}

// The harness also checks here that the traps spring, and that a lost router's locks go in time.
func TestChaosOnRouters(t *testing.T) {
	runRounds(t, "router", withRoot(t, []string{"crash-point", "pause", "halfway"}, "mute", "deaf"))
}

// withRoot adds the faults that need root, or else reports that they are left out.
func withRoot(t *testing.T, faults []string, more ...string) []string {
	t.Helper()
	if os.Geteuid() == 0 {
		return append(faults, more...)
	}
	t.Run(strings.Join(more, ","), func(t *testing.T) { pgtest.Lacks(t, "these faults need root") })
	return faults
}

func TestChaosWithSwitchoverAndClockJump(t *testing.T) {
	if chaos.FakeTime() == "" {
		pgtest.Lacks(t, "libfaketime is not installed")
	}
	runRounds(t, "primary", []string{"switchover", "clock-jump"}, "--plain")
}

// runRounds strikes a target once with each fault.
func runRounds(t *testing.T, target string, faults []string, flags ...string) (report chaos.Report) {
	t.Helper()
	out := runShop(t, append([]string{"chaos", "--json", "--seed=1", "--rate=50", "--pairs=0", "--targets=" + target,
		"--faults=" + strings.Join(faults, ","), "--rounds=" + strconv.Itoa(len(faults))}, flags...)...)
	require.NoError(t, json.Unmarshal([]byte(out), &report))
	assert.Equal(t, len(faults), report.Faults)
	return report
}
