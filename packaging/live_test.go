package packaging_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func TestAlertsFireOnALiveCluster(t *testing.T) {
	program, err := exec.LookPath("prometheus")
	if err != nil {
		pgtest.Lacks(t, "Prometheus is not installed")
	}
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3, Routers: 1})
	rules, err := filepath.Abs("alerts.yaml")
	require.NoError(t, err)
	dir, addr := t.TempDir(), pgtest.FreeAddr(t)
	text := fmt.Sprintf("global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: [%q]\n"+
		"scrape_configs:\n- job_name: cleave\n  honor_labels: true\n  static_configs:\n", rules)
	for _, m := range c.Config.Members() {
		if text += fmt.Sprintf("  - targets: [%q]\n", m.HTTP); m.Role == config.RoleNode {
			text += "    labels: {store: shared}\n"
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(text), 0o600))
	server := exec.CommandContext(t.Context(), program, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+addr)
	server.Dir = dir
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })

	await := func(query string, series int) {
		t.Helper()
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			response, err := http.Get("http://" + addr + "/api/v1/query?query=" + url.QueryEscape(query))
			require.NoError(t, err)
			defer response.Body.Close()
			var answer struct{ Data struct{ Result []any } }
			require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
			require.Len(t, answer.Data.Result, series)
		}, clustertest.Timeout, 250*time.Millisecond, query)
	}
	await(`up == 1`, len(c.Config.Members()))
	await(`cleave_store_writable == 1 and cleave_store_moving_groups == 0`, len(c.Config.Coordinators))
	await(`cleave_process_info{role="mover"}`, len(c.Config.Movers))
	await(`ALERTS`, 0)

	primary := c.Primary("shared").Name
	c.Kill(primary)
	c.Kill(map[bool]string{true: "shared-2", false: "shared-1"}[primary == "shared-1"])
	c.Kill("router-1")
	await(`ALERTS{alertstate="firing", alertname="CleaveNoRouter"} or ALERTS{alertstate="firing", alertname="CleaveStoreHasNoPrimary", store="shared"}`, 2)
	await(`ALERTS{alertname="CleaveProcessDown"}`, 3)
	await(`cleave_store_writable == 0`, len(c.Config.Coordinators))
}
