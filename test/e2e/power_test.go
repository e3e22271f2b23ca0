package e2e

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/examples/shop/chaos"
	"cleave/internal/testkit/pgtest"
)

// A primary, a whole store, a control member and all control members each lose their unsynced writes once.
func TestPowerLoss(t *testing.T) {
	if _, err := os.Stat("/dev/loop-control"); err != nil || os.Geteuid() != 0 {
		pgtest.Lacks(t, "it needs root and loop devices")
	}
	var report chaos.Report
	out := runShop(t, "chaos", "--json", "--seed=1", "--rate=50", "--pairs=0", "--targets=primary,control",
		"--faults=power-loss,blackout", "--rounds=4")
	require.NoError(t, json.Unmarshal([]byte(out), &report))
	assert.Equal(t, 4, report.Faults)
	assert.Positive(t, report.Verdict[0].Checks)
}
