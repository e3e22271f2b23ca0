package packaging_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

func TestAlertsFireWhenTheyShould(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		pgtest.Lacks(t, "Prometheus's promtool is not installed")
	}
	out, err := exec.CommandContext(t.Context(), promtool, "test", "rules", "alerts_test.yaml").CombinedOutput()
	require.NoError(t, err, "%s", out)
}
