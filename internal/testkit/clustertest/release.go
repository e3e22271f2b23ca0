package clustertest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// The releases whose data every later one must open. Their source is kept here, so that tests need no git history.
const (
	ReleaseOfFormat1  = "9a54f80"
	ReleaseOfFormat2  = "4c74281"
	ReleaseOfFormat3  = "13d586a"
	ReleaseOfFormat4  = "20b8578"
	ReleaseOfFormat5  = "ba62834"
	ReleaseOfFormat6  = "43e2907"
	ReleaseOfFormat7  = "04ecc95"
	ReleaseOfFormat8  = "0af667e"
	ReleaseOfFormat9  = "f9c5100"
	ReleaseOfFormat10 = "6b39bc2"
	ReleaseOfFormat11 = "d156896"
)

//go:embed releases
var releases embed.FS

// BuildRelease starts to build a release, and returns a function that waits for the program. That gets today's crash
// points, because on a busy machine the release could run past its own.
func BuildRelease(t testing.TB, release string) func() string {
	var program string
	var build errgroup.Group
	build.Go(func() (err error) {
		program, err = buildRelease(t.Context(), release)
		return err
	})
	t.Cleanup(func() { _ = build.Wait() })
	return func() string {
		require.NoError(t, build.Wait())
		return program
	}
}

// BuildReleases builds them all now, so that no test need wait for one.
func BuildReleases(ctx context.Context) error {
	files, err := releases.ReadDir("releases")
	var builds errgroup.Group
	for _, file := range files {
		builds.Go(func() error {
			_, err := buildRelease(ctx, strings.TrimSuffix(file.Name(), ".tar.gz"))
			return err
		})
	}
	return errors.Join(err, builds.Wait())
}

// buildRelease keeps the program in the checkout's .run, under a name that changes with what it is built from.
func buildRelease(ctx context.Context, release string) (string, error) {
	root, err := goCommand("list", "-m", "-f", "{{.Dir}}")
	if err != nil {
		return "", err
	}
	const ours = "internal/base/crashpoint/crashpoint.go"
	source, sourceErr := releases.ReadFile("releases/" + release + ".tar.gz")
	points, err := os.ReadFile(filepath.Join(root, ours))
	dir := filepath.Join(root, ".run", "releases", fmt.Sprintf("%s-%.4x", release, sha256.Sum256(slices.Concat(source, points))))
	if err = errors.Join(sourceErr, err, os.MkdirAll(dir, 0o755)); err != nil {
		return "", err
	}
	theirs := ours
	if release == ReleaseOfFormat1 {
		theirs = "internal/crashpoint"
	}
	const script = `[ -x cleave ] || { tar -xz && cp "$1" "$2" && go build -buildvcs=false -ldflags=-w -o built ./cmd/cleave && mv built cleave; }`
	cmd := exec.CommandContext(ctx, "flock", ".", "sh", "-c", script, "sh", filepath.Join(root, ours), theirs)
	cmd.Dir, cmd.Stdin = dir, bytes.NewReader(source)
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build release %s: %w\n%s", release, err, out)
	}
	return filepath.Join(dir, "cleave"), nil
}
