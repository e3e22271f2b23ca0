package clustertest

import (
	"bytes"
	"embed"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// The releases whose data every later one must open. Their source is kept here, so that tests need no git history.
const (
	ReleaseOfFormat1 = "9a54f80"
	ReleaseOfFormat2 = "4c74281"
	ReleaseOfFormat3 = "13d586a"
	ReleaseOfFormat4 = "20b8578"
	ReleaseOfFormat5 = "ba62834"
)

//go:embed releases
var releases embed.FS

// BuildRelease starts to build a release, and returns a function that waits for the program. That gets today's crash
// points, because on a busy machine the release could run past its own.
func BuildRelease(t testing.TB, release string) func() string {
	dir := t.TempDir()
	source, err := releases.ReadFile("releases/" + release + ".tar.gz")
	require.NoError(t, err)
	points, err := goCommand("list", "-f", "{{.Dir}}", "cleave/internal/base/crashpoint")
	require.NoError(t, err)
	theirs := "internal/base/crashpoint"
	if release == ReleaseOfFormat1 {
		theirs = "internal/crashpoint"
	}
	var build errgroup.Group
	build.Go(func() error {
		for _, args := range [][]string{
			{"tar", "-xz"},
			{"cp", filepath.Join(points, "crashpoint.go"), theirs},
			{"go", "build", "-buildvcs=false", "./cmd/cleave"},
		} {
			cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
			cmd.Dir, cmd.Stdin = dir, bytes.NewReader(source)
			if out, err := cmd.CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w\n%s", args[0], err, out)
			}
		}
		return nil
	})
	t.Cleanup(func() { _ = build.Wait() })
	return func() string {
		require.NoError(t, build.Wait())
		return filepath.Join(dir, "cleave")
	}
}
