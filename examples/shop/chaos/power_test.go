package chaos

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/ops/dev"
	"cleave/internal/testkit/pgtest"
)

func TestPowerLossDropsOnlyWhatWasNotSynced(t *testing.T) {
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
