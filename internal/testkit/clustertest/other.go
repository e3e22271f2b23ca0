package clustertest

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/ops/dev"
	"cleave/internal/testkit/pgtest"
)

// StartWith has another cleave make and start a cluster of single nodes, so that all of its files and state are that one's.
func StartWith(t testing.TB, binary string, stores []string, routers int) *Cluster {
	t.Helper()
	c, dir := &Cluster{t: t, points: t.TempDir(), names: map[int]string{}}, pgtest.Dir(t)
	port, release, err := dev.ReservePorts(config.Layout{Hosts: []string{"127.0.0.1"}, Stores: stores, Nodes: 1, Routers: routers}.Ports())
	require.NoError(t, err)
	t.Cleanup(release)
	launch := dev.Launch{Binary: binary, Attached: true, Environ: []string{crashpoint.Env + "=" + c.points}}
	up := exec.CommandContext(t.Context(), binary, "dev", "up", "--dir", dir, "--stores", strings.Join(stores, ","),
		"--nodes", "1", "--routers", strconv.Itoa(routers), "--base-port", strconv.Itoa(port))
	up.Env = append(os.Environ(), launch.Environ...)
	out, err := up.CombinedOutput()
	require.NoError(t, err, "%s", out)
	c.Dev, err = dev.Open(dir)
	require.NoError(t, err)
	c.Dev.Launch = launch
	c.own()
	return c
}
