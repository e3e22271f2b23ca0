package chaos

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/ops/dev"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// newDisk returns a directory that loses its power with the disk "node".
func newDisk(t *testing.T) (*disks, string) {
	t.Helper()
	if _, err := os.Stat("/dev/loop-control"); err != nil || os.Geteuid() != 0 {
		pgtest.Lacks(t, "it needs root and loop devices")
	}
	t.Chdir(t.TempDir())
	d := &disks{cluster: &dev.Cluster{}, copies: t.TempDir(), images: true}
	dir := d.cluster.DataDir("node")
	require.NoError(t, os.Mkdir(dir, 0o700))
	require.NoError(t, d.save("node"))
	require.NoError(t, d.mount("node"))
	t.Cleanup(func() { assert.NoError(t, d.unmount()) })
	return d, dir
}

func TestADevClusterComesBackFromAPowerLoss(t *testing.T) {
	o := dev.Options{
		Shape:  dev.Shape{Stores: []string{"shared"}, Nodes: 1, Routers: 1, BasePort: dev.AnyPort},
		Launch: dev.Launch{Binary: clustertest.Binary(t), Attached: true},
	}
	d, dir := newDisk(t)
	dir = filepath.Join(dir, "cluster")
	before, err := dev.Up(t.Context(), dir, o)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, before.Destroy()) })
	for _, name := range before.Names("") {
		require.NoError(t, before.KillTree(name))
	}
	require.NoError(t, d.dropUnsynced("node"))
	after, err := dev.Up(t.Context(), dir, o)
	require.NoError(t, err)
	require.Equal(t, before.RouterDSNs(), after.RouterDSNs())
}

func TestPowerLossDropsOnlyWhatWasNotSynced(t *testing.T) {
	d, dir := newDisk(t)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "unsynced"), []byte("lost"), 0o600))
	require.NoError(t, run("kept", "dd", "conv=fsync", "of="+filepath.Join(dir, "synced")))
	require.NoError(t, d.dropUnsynced("node"))
	for file, want := range map[string]string{"unsynced": "", "synced": "kept"} {
		got, _ := os.ReadFile(filepath.Join(dir, file))
		assert.Equal(t, want, string(got), file)
	}

	require.NoError(t, d.fill("node"))
	require.ErrorContains(t, os.WriteFile(filepath.Join(dir, "more"), make([]byte, 1<<20), 0o600), "no space left")
	require.NoError(t, d.free("node"))
	assert.NoError(t, os.WriteFile(filepath.Join(dir, "more"), make([]byte, 1<<20), 0o600))
}
