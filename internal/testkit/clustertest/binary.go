package clustertest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Binary returns the path of a cleave built from this checkout, with the race detector if the test has it.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	require.NoError(t, err)
	return path
}

const builtEnv = "CLEAVE_TEST_BINARY"

// ShareBinary builds the program once for all the tests that this process will start.
func ShareBinary() error {
	path, err := build()
	return errors.Join(err, os.Setenv(builtEnv, path))
}

// build leaves the program in Go's build cache, which test packages share safely and which cleans up after itself.
var build = sync.OnceValues(func() (string, error) {
	info, _ := debug.ReadBuildInfo()
	raced := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	if path := os.Getenv(builtEnv); path != "" && !raced {
		return path, nil
	}
	root, err := goCommand("list", "-m", "-f", "{{.Dir}}")
	if err != nil {
		return "", err
	}
	// `go test` reuses a result unless a file that the test looked at has changed, so look at the program's sources.
	for _, dir := range []string{"cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(root, dir), func(path string, _ fs.DirEntry, _ error) error {
			_, err := os.Stat(path)
			return err
		})
		if err != nil {
			return "", err
		}
	}
	if raced {
		path := filepath.Join(root, "bin", "race", "cleave") // `go tool` ignores -race
		_, err := goCommand("build", "-race", "-o", path, "cleave/cmd/cleave")
		return path, err
	}
	// The first run names a temporary copy, and fills the cache for the second.
	if _, err := goCommand("tool", "-n", "cleave/cmd/cleave"); err != nil {
		return "", err
	}
	return goCommand("tool", "-n", "cleave/cmd/cleave")
})

func goCommand(args ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", strings.Join(args, " "), err, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}
