package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/examples/shop/chaos"
	"cleave/examples/shop/history"
	"cleave/internal/testkit/clustertest"
)

func TestSoakJudgesAnExistingCluster(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Routers: 2})
	faults, record := filepath.Join(t.TempDir(), "faults"), filepath.Join(t.TempDir(), "record.gz")
	earlier := time.Now().Unix() - 1
	require.NoError(t, os.WriteFile(faults, fmt.Appendf(nil, "%d %[1]d loss an earlier fault\n", earlier), 0o600))

	var report chaos.SoakReport
	out := runShop(t, "soak", record, "--json", "--plain", "--config", c.Dev.ConfigPath(), "--rate=50", "--duration=20s", "--fault-log", faults)
	require.NoError(t, json.Unmarshal([]byte(out), &report))
	assert.Contains(t, report.Stalls, "an earlier fault")
	assert.Positive(t, report.Commands["flip"].Done)
	for _, f := range report.Verdict {
		assert.Positive(t, f.Checks, f.Promise)
	}
	kept, err := history.Read(record)
	require.NoError(t, err)
	assert.Greater(t, len(kept.Events), report.Commands["flip"].Done)
}
